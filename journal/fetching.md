# Fetching: when to ask a second holder, and how much to keep in flight

## The problem

A recipient may lose 5% of its link's time in all. One piece from a holder that crawls can cost more
than that, and so can asking twice too often, because the second copy crosses the same full link.

I measured on a model: the real fetcher, mock relays, a fake clock
(`internal/mech/fetch/scenario_test.go`). The machine's load average was 60 to 270 throughout, and its
kernel had no netem, so real timings could not separate the rules. The model has no packets and no loss
recovery. Three of the faults below showed only on real processes.

## Nine rules

Commit `fecee02` has them all: `go test ./internal/mech/fetch -v -run Rules -scenarios 9`. Each cell is
the median stretch and the bytes wasted, for 403 MB on 100 Mbit/s from 200 relays. Under every rule, an
attempt that gets less than 4 KiB in 10 s is given up. "Left a/b" asks when the attempt is silent, or
when the time that it has left is over a times that of a fresh one; b times once the link has room.

| Ask a second holder | Healthy | Unequal, 200 ms | A tenth crawl | Five freeze at the end | Own link dips |
|---|---|---|---|---|---|
| never | 1.004, 0% | 1.033, 0% | 4.149, 0% | 1.315, 0.5% | 1.005, 0% |
| after 2 s | 1.194, 19.0% | 1.173, 14.1% | 1.230, 22.6% | 1.243, 23.5% | 1.158, 14.4% |
| after twice the median | 1.004, 0% | 1.038, 0% | 1.021, 1.2% | 1.160, 0.5% | 1.009, 0% |
| for every piece, once the link has room | 1.006, 0.2% | 1.034, 0.1% | 1.032, 1.4% | 1.030, 1.1% | 1.007, 0.2% |
| on silence only | 1.004, 0% | 1.039, 0% | 3.599, 0% | 1.022, 0.5% | 1.005, 0% |
| left 1/0.5 | 1.033, 2.9% | 1.078, 3.8% | 1.031, 2.0% | 1.037, 3.2% | 1.086, 7.6% |
| left 2/1 | 1.004, 0% | 1.062, 2.1% | 1.017, 0.4% | 1.022, 0.5% | 1.009, 0% |
| **left 4/1** | 1.004, 0% | 1.040, 0% | 1.014, 0.4% | 1.021, 0.6% | 1.006, 0% |
| left 4/2 | 1.004, 0% | 1.038, 0% | 1.019, 0.4% | 1.020, 0.5% | 1.008, 0% |

- A fixed timer knows nothing of the link: a piece takes over 2 s here just because 32 share the link.
- Silence alone misses crawlers, and age alone is slow to notice a freeze. Both tests are needed.
- I began with 2/1 and expected an eager rule to win. It lost: while other flows fill the link, a slow
  flow costs nothing and a second copy does. 4/1 and 4/2 are equal within the noise.

## Wrong guesses and bugs

| Seen | Cause | Change |
|---|---|---|
| 12.6% wasted when the own link dipped | An attempt was judged by its mean rate. After a dip, all that had begun in it looked slow beside the new ones. | Judge by the better of its mean and recent rates, against the worse of the others'. |
| 3.3% wasted on a slow link with no fault | "No piece waits" was taken for "the link has room", but the last window still fills it. | Room also needs the rate to fall below 70% of what it was. |
| Epochs at 75 to 86% of the link at 200 ms; stretch 1.063 | Flows that share a link evenly finish together, and then all wait a round trip. | Ask for the next piece a round trip before one ends: 1.032. |
| Stretch 1.46 on 1 Gbit/s at 200 ms | The window was three times the link's bytes per round trip. Slow relays and new connections need longer than that for a piece, so the rate never rose and neither did the window. | Six round trips and 250 ms: 1.235. |
| Up to 4% wasted under `--limit` at 200 ms (real) | Flows queue in the limiter, and were silent for over a second. Allowing more time only before the first bytes did not help. | While pieces wait, silence counts only after a whole piece's time: 251.1 MB for 250. |
| A lossy link took 24.0 s for 16.1 s of bytes | The first pieces each held one slow flow and filled the window, so added flows had nothing to carry. | The first pieces go in half-size ranges: 18.8 s. The lossy scenario fell from 1.083 to 1.038. |
| 93 MB travelled twice after a kill, against a limit of 64 MiB (real, load 266) | Not isolated. Two things could each do it: a busy machine looks like a long link and widens the window, and starved flows look late while their bytes already sit in socket buffers. | The window is at most a thirtieth of the package, and an overtaken attempt counts in full against the budget for waste. Then 15 to 18 MB in three runs. It cost the gigabit case 1.23 to 1.27. |
| 5% wasted on loopback (real, load 183) | Most likely starved processes that looked frozen. | The budget for waste. |
| A lost piece was reported with no relays named (3 of 12 test runs) | Another row had already struck its holders off the lot. | Former holders are remembered. |
| Found by reading: 144 MiB could wait for a slow disk, and a kill would lose it | A piece left the window when it had arrived. | It leaves when it is written. |

Tried and dropped:

- Four times the flows after a trial that gained half. The gigabit case went from 1.235 to 1.249.
- A 128 KiB read buffer under TLS, to save system calls: 4.5 to 5.3 CPU-seconds a GiB against 4.1 to
  5.8 without, in three turns. No gain that this machine could show.

All figures above are from a tuner that doubled the flows in each trial. On real machines, over 100 BBR
flows on a full link made some of them collapse, which the model can't show. The more careful tuner in
`internal/mech/flows` replaced it. On the model that costs: lossy 1.040 to 1.073, and the gigabit case at
200 ms 1.269 to 1.304.

## Parity without holding rows

Keeping each row in memory until it is whole costs 70 MiB a row, or 280 MiB with 4 MiB pieces, for an
event that is rare. So pieces are written at once. To rebuild one, the others are read back, sealed
again and checked, and added one at a time into six parity buffers. This works because sealing is
repeatable. The same trick checks kept data, and finished trees after the relays have deleted theirs.
I did not build the version that holds rows.

## Round trips

Through a proxy that adds 200 ms, the first 20 s transfer took 22.4 s. One round trip was lost because
three attachments went to one record node over two connections; they now start on different nodes. Nine
remain. Two things keep it from being more:

- Connections to the first stripe's holders open while the listing is fetched.
- A listing fills little of its piece. Only its own bytes are fetched, and the encrypted zeros after
  them are computed before the hash is checked. By arithmetic, slow start would take six round trips
  over 1 MiB.

Fetching content beside the listing would save one more. It is not done, because a destination that
can't hold the package must be refused before any content moves.

## CPU

The goal is 1.5 s a GB. I measured 4.3 to 4.9 s a GiB, never on a quiet machine. A profile on one core
(3.4 s of samples) had AES-GCM at 0.81 s for TLS and the piece together, system calls at 0.69 s, BLAKE3 at
0.55 s and TLS's copy at 0.43 s. Those four are over the goal by themselves there, with AES at only
2.7 GB/s. Aligning each piece so that its plaintext starts a page removed the copy before a
direct write: `memmove` fell from 0.80 s to 0.41 s.

## A wait with no end

The fault runs damage every copy of a delivery. With a holder that only says "busy", `receive` never ended, since
a loss needed every holder to admit that it has no good copy. It took three tries.

1. Once one copy was bad, a lone holder that refused got 2 minutes and silent ones 10, and then the exit was 75,
   since nothing was proved. Seed 434 hung all the same: the lab repeats a command that exits with 75, as any script would.
2. The same with exit 4. Seeds 434, 461 and 9126 passed. But an independent check damaged one relay and paused the
   other two, and was told to ask for a new send. That is a wrong answer, which is worse than a wait.
3. Now two copies must be bad, and the last holder must keep answering and give no piece at all for 5 minutes.
   Silence starts the clock anew.

Seeds 461 and 9126 had a second cause, which I had taken for a liar: a holder that was gone for good. That can't be told
from a pause, so the receive names the relay and waits. After the third step, 434 and 461 passed, and 9126 met that case.

## The last piece on a starved machine

`TestReceiveGetsOrNamesTheLastPiece` had failed under load. I could not make it fail again, in 12 runs on two
cores beside 10 to 50 busy loops. By reading: with three late attempts a race cancelled the oldest to make room, even
when no fourth holder existed. On a starved machine the healthy holder is late too. On the model that left two
tricklers alone until their 10 s ran out, in 4 of 15 timings. Now it cancels the one that has least, and only for a fresh
holder. That this was the failure that was seen is not proved.

It failed again, after 15 s at 99%. Wrong guesses: the budget for races, a lack of places, the bands. A dump of the scheduler
under load showed each race going to another idle flow of the trickler, half a second apiece, since a near holder with the lot
in memory is the first choice. A holder had up to 48 flows. Now one with two flows that are late with a piece comes after the others.
On the model 12 seeds took 2.6 to 4.1 s, and now 1.6 to 2.7 s. The dump caught a stall of some seconds, and not the whole 15 s.

Pacing, ranges and second holders changed later: see [far links](far-links.md).
