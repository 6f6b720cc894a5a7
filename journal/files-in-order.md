# Small files lie in order, and a reader stays in order

## The problem

The [guards](guards-and-read-behind.md) were tuned on one huge file and on frames of 12 to 50 MB. Other shapes were far worse on the modelled spinning disk.
A `check` of 60,000 small files that baton had received was stopped after 100 s, where one pass needs 7. So was a rerun from 90%.

I had the modelled disk log each request with its place, and summed the log by seconds. Each cause below was plain in that log, and none in the totals.

| Seen in the log | Cause |
|---|---|
| For seconds on end, reads jump among 16 places | The [reader](reading-the-source.md) had gone over to many reads at once. One seek, a burst of writes or a trial that a cache served was enough |
| A seek for each small file, however it is read | A file gets its blocks when it is written out, and the kernel takes the files in the order in which 32 writers made them |
| A seek for each small file, for some rows | A recipient's trial of many reads took files from 16 pieces. Senders had been cured of that |
| A rerun reads one block of each file, and later writes it | It [set each length again](storage-errors.md), and ext4 then clears the rest of the last block |

## Each change by itself

Cells are the stretch in `scripts/true-size`, with 400 MB of memory, and then the seeks for a GB. Each is one run on a machine with one to eight times more work than cores, so the seeks say more than the times.
"Medium" is 2,000 files of 600 kB, and "tiny" 60,000 of 7 kB. [Performance](figures-up-to-f6dab36.md#on-users-disks-at-true-size) has the current figures.

| Change | Case | Before | After |
|---|---|---|---|
| Many reads must be a quarter quicker to win, and a slow trial is remembered | frames from 90%, after a remount | 0.90; 1,164 | 0.77; 268 |
| | frames onto a share | 1.66; 2,175 | 1.47; 1,729 |
| | `check` of medium files that lie out of order | 1.04; 2,732 | **1.24**; 2,280 |
| A recipient reads small files beside their neighbours | tiny, all there already | 1.64; 4,292 | 1.06; 385 |
| The [sweep](receive-order.md#the-disk) takes files from 128 KiB | `check`, medium | 1.24; 2,280 | 0.79; 359 |
| | receive, medium | 1.23; 1,242 | 1.02; 1,296 |
| No length is set again on ext4 | tiny from 90%, while those were swept too | over 6; 46,332 until then | 3.21; 7,628 |

The medium receive gained for another reason than order. The flusher stands back while other programs have much unwritten, so on that machine the disk had idled for the first 7 s.

I held that ext4 stores a length only if it differs from the old one. [That was wrong](needless-reads.md#a-change-that-was-not-sound). XFS needs the call, and probably still pays for it.

## What the order costs a sender of a million files

A send of a million files of 2 kB took 25, 29 and 34 s on a busy machine, against 17, 20 and 21 s for b613c1b. The first guess was the index that is kept for later versions, but it did not stand out in a profile.
That profile had half a million files in memory, on four cores. The send took 31.7 CPU-seconds against 27.7, and two things had grown:

- Reading the files took 16.6 s against 13.6, and starting a goroutine for each took 0.9 s more. A few workers now take the files in the same order.
- The two walks of the folder took 2.2 s against 1.2, since each name is matched against every junk pattern. A search for each pattern's plain text can rule out most names first.

These sends ran in turns on a quiet 32-core machine, from cached files on ext4 to six relays. Time ran out in the third round.

| | Seconds | The sender's CPU-seconds |
|---|---|---|
| b613c1b | 18.5, 16.2, 17.9 | 63, 56, 60 |
| Commit cb4237c2 | 16.1, 15.7 | 72, 68 |
| The same with the workers and the search | 15.2, 17.0 | 68, 76 |

So with free cores the send is no slower than the release's. It takes about a sixth more CPU, which may be part of why it lost on the busy machine. **The two changes showed no gain**, and were not timed apart. The search was dropped, and the workers stayed.

They did bring a fault to light. With two unreadable files in one piece, the error named whichever read failed first, and a test failed in 12 runs of 300. It now names the first in the package.

## Options that lost

| Option | Verdict |
|---|---|
| Sweep tiny files too (5ec662cb) | `check` fell from over 12 to 2.01 in one run. But 100,000 files took 5.0 and 6.0 s onto an SSD, against 4.3 and 4.4 (busy) |
| Sweep them only where Linux says that the disk spins (e80d02e3) | That gain did not repeat. In three rounds in turns on a quiet machine, `check` was stopped at 4.3 either way, and a receive took 1.66 to 2.11, against 1.28 to 1.55. Perhaps the kernel, short of memory, wrote the files out first; I did not find out |
| Let one piece at a time make its files | It gives up making files in several folders at once. Not built |
| Have writers wait for a hash list that lags | A rerun's list may lag by hours, and the link would idle. Not built |

## Wrong guesses

- A send of medium files from a share took 2.3, and I blamed the busy machine. But ext4 had put each 600 kB file of the source at a whole MiB, so 43% of the disk's time went into passing gaps. No reader could do better.
- The script lost a fifth of its runs with 17 cases side by side. The shell reads a file line by line with seeks, and the lines of `/proc/net/dev` move as its numbers grow.

## What is left

- **A band of 256 MiB arrives column by column**, so all its frames get whole at once. With 400 MB for a program and its cache, the early pieces may be gone by then. That is the likely reason why `--mhl` takes either 1.0 or 1.4, and why a share's cache misses. Smaller bands would cost the [relays' disks](spinning-disks.md).
- **Tiny files onto a share** were stopped at 12 times the link's time, in one busy run. Each file is synced by itself, and the server's disk sought 22,000 times a GB.
- **Tiny files still lie out of order**, so their `check` and their reruns take a seek for most files.
- When memory is short the kernel writes files out before the sweep does, in its own order. Reruns of medium files took 1.1 to 1.5.
- Windows and macOS have no sweep.
