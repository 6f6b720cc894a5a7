# How many flows a long transfer keeps

The scheduler adds flows while pings meet no queue, and takes them away while they do. Two things were wrong with that over hours.

1. A peer's least round trip never expired. Once a route became longer, every pong looked like a queue, and the flows fell to their floor for good.
   On real machines, downloads that were over 30 s old fell to 21 to 30% of their links while new ones got 90%.
2. The floor was one flow for each 200 kB/s. That hid the first fault on good relays, and made every flow thin: 270 of them at 1 Gbit/s.

The yardstick is `go test ./internal/engine/sched -run - -bench Lasting -benchtime 3x`, in modelled time, committed before any change.
Cells are the share of the link in the second minute, as a mean of three seeds. "New route" adds 10 ms at second 20.

## Telling a longer route from a queue

| Design | Slow holders, new route: pull; push | CUBIC with 2% loss, new route: pull; push | What went wrong |
|---|---|---|---|
| As it was | 46%; 14% | 70%; 14% | |
| After 10 s of slow pongs, double the flows for 3 s. If the rate rises by a fifth, keep them and measure all round trips anew (two seeds) | 99.5%; 96.5% | 98.6%; 97.0% | The new round trips were measured with the link full, so the queue became the base: 204 flows where 46 were enough, and a third of the packets dropped. |
| The same, with a third of the fading | 85%; 85% | 96%; 90% | Flows fell so slowly that a doubling gained under a fifth, and the transfer stayed at 85%. |
| Measure 3 s before and after; a rise of 5% is enough; the new base is the quickest pong from *before* the doubling | 99.1%; 92.8% | 98.9%; 97.0% | Trials on a link that was full cost a sender at 20 Mbit/s 0.3% (99.2 to 98.9), and 0.8% among busy holders. |
| **That, and no trial while the rate is the one at which a trial last gained nothing** | 99.1%; 93.5% | 99.2%; 97.0% | |

The last row replaced a back-off timer, and reacts sooner: over seconds 20 to 60 the lossy pull gets 97%, against 87%.

I first thought of a minimum over a window of time, as BBR and LEDBAT have. It was not built. Both drain the queue to measure, which here takes
over a second of the link each time, and without that a standing queue becomes the base. A rule that steady pongs mean no queue fails where a queue is pinned at its limit.

## A lower floor

Of n = rate / 200 kB/s flows, the floor now keeps a multiple of the root of n. The spare flows only cover the others' ups and downs.

| Floor | Pull at 50 Mbit/s | Pull at 1 Gbit/s | Push at 200 Mbit/s | Push at 1 Gbit/s |
|---|---|---|---|---|
| n | 99.6%, 38 flows, 62 steps a MB | 99.6%, 277, 39 | 99.4%, 66, 64 | 99.6%, 267, 50 |
| 1 root | 99.3%, 13, 54 | | 97.8%, 25, 47 | |
| **2 roots, for pulls** | 99.6%, 17, 52 | 99.6%, 59, 25 | 98.0%, 24, 47 | |
| 4 roots | | | 99.4%, 31, 47 | 99.3%, 71, 31 |
| **6 roots, for puts** | | | 99.5%, 37, 45 | 99.7%, 80, 26 |

I had expected one floor to do. But each put goes to another relay, on a flow that must gather speed, so senders lose 1 to 2% with the pulls' floor, and they have no such margin.
A slower fading, which the first plan had, overshot after each start: 102 flows for 47 on a far link.

On `batonlab seeded small --seeds 4`, the worst receive from five minutes was 1.011 before, 1.013 with the check, and 1.013 with the floor too. `long-short` gave 1.012, 1.011 and 1.013.

**Not gained:** holders still send 1.13 to 1.17 packets for each that crosses a recipient's link with BBR, against 1.14 to 1.19; with CUBIC it is 1.02.
Even ten BBR flows overrun a queue of 50 ms. Smaller windows would stop that, but need spans of 16 KiB and so undo the gain in CPU. The right tool is the kernel's receive window, which the model lacks.

### Two mistakes after that

- With both rules on from a transfer's eighth second, five scenarios of short transfers missed their goals. A trial costs up to half a second, and near the end many flows hide a slow holder.
  Both now apply only while over a minute is left. The figures for `small` above are from before that.
- A trial that began while every peer was frozen divided one rate of zero by another. The width became NaN, and no flow ever got a place again. One seeded scenario showed it as a send
  that never ended, and I first blamed the sender's new rules, since my change "only shifted timing".

## Waking once for a frame

A reader woke for every two packets, though TLS can open no part of a record. It now sets `SO_RCVLOWAT` before it sleeps: to the rest of the record, or of the frame, up to 64 KiB.
A frame is at most half of a flow's window, so the next request is still on time.

Listeners also no longer use Multipath TCP. Its accepted sockets lost `TCP_NOTSENT_LOWAT`, and held 3.9 MB where 128 KiB was meant.

CPU-seconds a GB of sender / recipient / relay, from `batonlab far` on virtual machines of 8 cores, in turns. Each row adds one change, and each cell has two runs.
The second row also has that hour's fixes of faults.

| | 50 Mbit/s, 80 ms, 6 relays | 500 Mbit/s, 80 ms, 32 relays | 200 Mbit/s, 200 ms, CUBIC, 2% loss |
|---|---|---|---|
| Commit 2609d00 | 22.3 / 41.7 / 19.3; 20.1 / 33.5 / 17.9 | 9.3 / 15.8 / 15.2; 8.5 / 13.8 / 13.9 | 16.8 / 25.3 / 16.0; 14.1 / 20.7 / 14.7 |
| No Multipath TCP | 21.5 / 38.0 / 18.9; 16.8 / 29.4 / 15.7 | 9.1 / 14.8 / 14.5; 6.0 / 9.6 / 9.0 | 14.5 / 22.0 / 15.0; 14.5 / 18.0 / 14.7 |
| The check and the floor | 16.9 / 27.3 / 14.8; 16.3 / 30.8 / 14.8 | 8.3 / 12.9 / 13.0; 5.3 / 10.2 / 8.7 | 14.5 / 22.8 / 14.9; 11.4 / 21.3 / 13.0 |
| Waking late | 17.9 / 21.3 / 12.4; 17.6 / 19.2 / 12.6 | 8.4 / 9.6 / 11.1; 6.9 / 7.9 / 10.2 | 15.0 / 14.2 / 12.8; 17.6 / 13.9 / 14.4 |
| Only the essential work | 2.8 / 3.4 / 3.0; 3.2 / 3.8 / 3.3 | 2.9 / 2.9 / 2.5; 2.7 / 2.5 / 2.3 | |

The machine got quicker during the second round at 500 Mbit/s, so that round shows little.
Waking late takes a third off a recipient and a sixth off a relay, and nothing off a sender, which reads only small frames.
On the lossy link the stretches of send and receive were 1.22, 1.12 and 1.18, 1.13 before; 1.22, 1.13 and 1.23, **1.30** with the floor; and 1.22, 1.11 and **1.31**, 1.13 with all.
One run in seven of that link took 1.30 before these changes too, and I have not found why.
