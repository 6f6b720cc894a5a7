# A sender's further bytes

A model did this work and wrote this page. Figures are from the seeded host unless they say "real".

## The problem

A send through a restart of all relays moved 2.2 times its package on real machines. The main job's sender moved 3.3% too much. I counted each piece that a sender put by its cause, as a share of the package:

| Send | Data put again | Its own parity: last rows; other reasons | Parity that raced or replaced a builder | Ranges repeated | In all |
|---|---|---|---|---|---|
| 60 MB, all relays restart at 80% | 76 to 79% | 1.8%; 0 | 16% | 2 to 5% | 105% |
| The main job, 20 GB | 0.01% | 1.6%; 0.3 to 0.5% | 0 to 0.1% | 0.2% | 2.7% |
| 4 GB at 1 Gbit/s among 16 relays | 0 | 6.7%; 12.4% | 0 | 0.05% | 20% |
| The same among 32 | 0 | 6.1%; 0 | 0 | 0.05% | 7% |
| 25 sends of 40 to 200 MB among 120 thin relays | 0 to 3.6% | 1.3 to 5.4%; up to 1.8% | 0 to 12% | 0.2 to 4.5% | 10% in the median |

The rest of each total is padding, handshakes and frames.

## A restarted relay keeps its rows

A restart ended every lot that was filling, and a send of under 1 GB is one stripe. So it began again from nothing.

A relay needs two things to go on: proof that a row which was never synced is whole, and the sender's signature, without which no fellow takes that row. The signature gives both. Each slot has 4,068 bytes of padding, so the signature goes there at no cost in writes.
When the sender reserves the lot again, the relay copies the rows that pass the check into a new file, and only then answers. The old file is only read, so signing rests on the same writes and syncs as before. No frame has changed.

| 60 MB: bytes over the package | Before | After |
|---|---|---|
| Real, eight relays killed at 75% (`TestRelaysThatAllRestartKeepWhatWasSent`), three runs of each | 1.911, 1.918, 1.917 | 1.077, 1.087, 1.101 |
| 80 relays away for 2 to 4 s: median of three fresh seeds; mean stretch | 2.04; 2.27 | 1.11; 1.33 |
| Away for 20 s, so that lots are moved | 2.06; 3.07 | 1.21; 2.22 |

It costs a local copy of those rows, up to 4 s before the answer, and the old files' space for three minutes, unless room is short.
I had missed a further cost: copies of a lot are no longer the same file, since a repaired row has no signature. Two tests compared whole files. They now compare all but those 64 bytes of each slot.

These were dropped on paper:

| Option | Why not |
|---|---|
| Go on in the old file | It may be a link, or be open in a twin process, and its failed writebacks may be forgotten |
| Signatures in the header's space or in a second file, or cleared at the commit | One more write for each piece, which is a seek on a disk that turns |
| The sender sends the signatures again | A new frame, and it helps only where both ends are new |

## The main job's parity

The sender put the parity of about 30 of its 307 rows. Three rules were behind that.

1. **"The source is the limit"** was judged from how little was queued. That also happens for a moment when slow pieces tie up the memory, and it cost 5 to 7 rows. It is the only one of the three that grows with the package. It now also takes an encoder that has not lately waited for memory.
2. **A builder that is slower than the sender** needed 10 s to spare, so the last 24 rows had none. That is now waived where the holders have the headroom that the last seconds ask for anyway. Waived everywhere, it broke `parity-slow-relays`.
3. **A builder had 12 inputs in flight,** while 22 MiB for sums lay unused. Inputs now borrow that, and give it back when a further row comes. My first version let a greedy sender's inputs block a modest one's, which `TestASenderGetsOnlyItsShareOfABuilder` caught.

| The main job's send cut to 5 GB, seeds 11 to 14 | Mean stretch | Worst | Own parity, s | Further bytes |
|---|---|---|---|---|
| Before | 1.171 | 1.212 | 2.9 | 7.9% |
| 1 and 2 (1 hardly applies at this size) | 1.144 | 1.161 | 1.8 | 5.3% |
| The same with 3 s to spare | 1.145 | 1.202 | 1.7 | 5.0% |
| 1, 2 and the first version of 3 | 1.119 | 1.129 | 1.1 | 3.7% |

| `send-main-job`, seeds 21 to 23 | Seconds | Further bytes, median | Parity put, in pieces | Idle line and tail, mean s |
|---|---|---|---|---|
| Before | 174.0, 175.0, 174.7 | 2.7% | 494, 496, 512 | 3.8 |
| All three | 173.9, 173.3, 173.4 | 1.3% | 128, 138, 107 | 5.3 |

**So 2.4 s fewer bytes end the send only 1.0 s sooner.** The sender's own parity had filled time in which its line would have been idle. At the end it also races about ten builders, and encodes those rows again.
None of this was run on real machines of that size. Among 16 or 32 relays, and among the 120 thin ones, the three rules changed nothing beyond the noise. `send-crawling-entries` went from 1.344 to 1.370 in the mean of seven seeds, and its worst from 1.57 to 1.81.

| Also tried | Result |
|---|---|
| Race an overdue builder later | Own parity 1.0 s against 1.9, but a tail of 3.6 s against 1.8 (two seeds, with more memory for inputs too) |
| Free a row's parity at once while builders keep up (commit "Free the parity that waits for a builder at once") | 173.0 and 173.3 s against 173.9 and 173.3, and 1.1% of bytes. The line was as idle, and each wrong guess reads a row again |

## What is missed

- **The main job has 1.3%, not 1%.** Half a point is parity of the last 5 s, which is the time that a builder of 400 Mbit/s needs for a row. A quarter is repeated ranges, and half a point is frames and 7,000 handshakes.
- **Among 16 relays a sender of 1 Gbit/s moves 1.2 times its package.** Their uplinks add up to 6.4 Gbit/s, so they are the limit. Made to build all the same, they took the bytes from 19.5% to 11.3%, and the stretch from 1.30 to 1.39. At 100 Mbit/s the same relays build all but the last row or two.
- **The last 10 s of a fast send are its own parity,** unless the holders have 16 times the room. With twice the room, 4 GB among 32 relays had 3.5% and 1.109, against 7.4% and 1.146. But in `small` (one seed) the fast senders' tail grew by what their bytes saved, and the worst stretch went from 1.28 to 1.33. It is a fixed second, so the rule stays.
- **On a busy network** most further bytes are races against builders at the end, on a line that is idle by then. Saving them means waiting longer.
- **20 MB among four fast and eight slow relays** took 17 s at bb3da490 and takes 80, with slow lines of 1 Mbit/s. The limit of [one and a half even shares](conditions-of-placement.md) puts 35 of the 63 copies on the slow relays, where there were 7, and five lots need over 50 s on such a line.
  The sender also suspects the fast relays of withholding, and enters pieces at the slow ones. Allowing for a slow holder's declared line changed nothing at 1 Mbit/s, and took a quarter off at 400 kbit/s (four seeds, not kept). Preferring the fast holders as entries halved that time, but only because the slow relays were then replaced, so that each fast one had 14 lots or more. That is the loss which the limit prevents, so it was not kept.
