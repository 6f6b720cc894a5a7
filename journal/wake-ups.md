# What a byte costs at users' rates

## The problem

At 50 Mbit/s each role took four to six times the processor time of the [essential work](flows-follow-need.md#waking-once-for-a-frame). On machines of one core that made the main job miss its goals.

## Method

`perf` sampled real processes under `batonlab far`, and counted their context switches and system calls. A private build counted each machine's events.
Virtual machines of 8 cores ran the builds side by side. Their seconds differ by half from those of the development machine, and the counts hardly at all.

**The cost is the wake-ups.** A recipient of 600 MB got 28,600 frames of 21 KB, and switched threads 116,000 times. Of its 10.7 s, ciphers, copies, sockets and files took 2.6, and waking and sleeping 4.2.
The rest is host and machine on cold caches. A frame so costs 300 µs, of which its bytes need 90.

Two things in the yardstick are not the product's. On tmpfs a fifth of a relay's time is the first touch of memory in `fallocate`, so use `--dir` on a disk.
And short runs mostly measure their ends: a transfer opens with up to 198 flows, which fade in over a minute, and its last minute again has many.

## Each change

Cells are for a recipient of 600 MB at 50 Mbit/s and 80 ms, from one or two runs, unless they say otherwise.

| Change | Gain | Price | |
|---|---|---|---|
| Socket calls skip Go's scheduler (461b13f) | Switches 77,000 to 53,000, and in relays 318,000 to 247,000. CPU 11% less in a sender, 13% in a recipient, 7% in a relay | None found | **kept** |
| A reader waits for 128 KiB, not 64 (9b85350) | At 256 KiB relays took their data in 26,000 steps for 39,000. Too little to see in seconds | | **kept** |
| Windows of 2 s for pulls, as puts have (00fccca) | Frames 28,600 to 15,600, and a third of the CPU; a relay 7%. Kept to transfers with over a minute left, 1 GB cost a recipient 17.9 and 19.7 s for 22 to 23 | See below | removed |
| The opening's flows halve each second once the link is full (b4ed303) | 198 flows to 29 in 4 s, not 70 | 0.2 to 1.2 s of the first 20 with slow holders or loss | removed: it helps only for two minutes |
| The goroutine that stepped writes the frames (58a7f3c) | Switches 51,000 to 35,000, CPU 8% less; in a relay 2% | A receive with no limit took 1.63 s for 1.48, 1.61 for 1.56, and 1.79 for 1.63. Leaving out the workers, or a busy host, did not help | removed |
| One thread | 17% in a recipient, 15% in a sender, and 0 to 3% in a relay | | not built: it is the bound of the row above, and one core has it already |
| Turns of up to 256 KiB for slow recipients | None | | not kept |
| No timer slack, now that sockets don't wake the monitor | | Relays took 11 to 13% more | the slack stays |

An earlier trial of the first row [showed nothing](cpu.md#the-rest), since with no limit on the link the monitor thread is awake anyway.

What was kept, with that hour's other changes, took a GB at 50 Mbit/s from 14, 25 and 13 s in sender, recipient and relay to 12 or 16, 22 and 11.6. At 500 Mbit/s it is within the noise.
A sender still has a dearer state in some runs, now without the longer wait, and I did not find why. The lossy link kept its stretches (1.098 and 1.048, against 1.090 and 1.039), as did 1 Mbit/s.

### Long spans are the largest gain, and lost three times

A span is half a window, so long spans need large windows.

| Where | What happened | Remedy |
|---|---|---|
| 200 Mbit/s, CUBIC, 2% loss, real processes | A stretch of 1.20 and 1.22, for 1.04. I take it that 400 flows took each other's buffers. The model's scenario passed | A quarter of the memory, shared among the places: 1.045 |
| `seeded long-short --load 2` | The windows wait in busy relays' queues. Sends took 1.070 for 1.048, and receives 1.019 for 1.011 | Only while the gauges agree: 1.055 and 1.011 |
| `seeded full-uplinks --seed 1` | Even so, one send got under half of its fair share | None yet |

The next try should ask in long spans only once the rate has shown that the user's own link is the limit. Or it should part span from window, so that one long span is asked for as the last one ends.

## A round trip that had the queue in it

One send in five or so at 50 Mbit/s took 1.06 to 1.07 for 1.04 to 1.05, with three times the frames, and put most of its parity itself. I first blamed my later wake-ups, but the build from before them did it too.

A log of the pongs showed it. A hundred TLS handshakes at once, beside the first row's encoding, all took 40 ms too long. By the first ping the link's queue of 50 ms was full, so the peer's least round trip
had the queue in it. Pongs then showed room, the flows grew to their bound, and the queue never drained. The model has no such delay, and machines of one core should have it most.

| Source of the round trip, on a path of 80 ms and a very busy machine | The larger of the two gauges' figures, ms | Sends over 115 |
|---|---|---|
| TLS's handshake | 84 to 141 | 9 of 40 |
| The time of the dial | 83 to 123: the delay is in the sender's own goroutines | 1 of 24 |
| **The kernel's figure for TCP's handshake** | 81 to 94 | 0 of 16 |

Asking both gauges to show room still left 1 send of 28 stuck. TLS's figure stays behind a proxy or a middle relay, off Linux, and where TCP's is under half of it, as behind a gateway.

## The slower receive with no limit

Medians of seven receives of 2 GiB on 8 cores, in turns, from one set of relays:

| Recipient | Seconds |
|---|---|
| Commit 2609d00 | 1.35 |
| As found | 1.58 and 1.66, and five times 5.4 to 8.8 |
| With no sweep | 1.58 |
| With no sweep, and 120 open pieces for 55 | 1.41 |
| **The sweep starts with direct writes** (87fed2f) | 1.48 |

The sweep wrote its first 200 MB through the cache. If that was slow it judged the disk slow, and stayed there. It now writes directly until it falls 0.1 s behind a fast disk. Two receives of 56 still took 7 to 8 s.
Right after a send, in `batonlab bench`, the change does not show: 1.94 s against 1.78, and 1.54 at 2609d00. What is left is the [smaller window](receive-window.md), which bounds what a kill loses.

## Not gained

- **A sender's memory** is three rows and 60 to 100 MB. With 160 MiB of buffers for 240, one seed of `long-short` had the same median, but the slowest sends' links idled 3.3 to 4.0 s for 1.9 to 2.8. It would still miss 256 MB at 1 Gbit/s. That needs pieces that are encoded one by one.
- **Holders send 1.2 for each byte kept, and a CUBIC connection beside a transfer starves.** BBR keeps two round trips in flight, which overruns a queue of 50 ms. Only a smaller receive window can stop that. Linux's autotuning overrides `TCP_WINDOW_CLAMP`, as far as I know, and the model has no such window. Not tried.
- **The 0.57 of a relay's spinning disk** was mostly the busy machine, which made the model late: I got 0.26 and 0.65 there, and 0.84 and 0.93 on an idle one. That harness times 12 s in the middle, without loss or slow start. `batonlab far --relay-disk` times a whole receive over real TCP, and gives 0.73.
  Eight packages of 500 MB at once got 0.40. Their 560 lots are more than the 256 rows that the store remembers, which is my guess at the cause.
