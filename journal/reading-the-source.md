# How a sender reads: disks, shares, and resuming

"Before" is commit 9122f5a, whose reading is that of 2609d00. The disk is a model behind a loop device, under real ext4: 180 MB/s with a queue, or "USB" with
130 MB/s and none. Frames are 12 to 50 MB, and packages 2 GiB. The floor is the lesser of the link and `cat` of the same files. "Busy" marks single runs on a
machine at three to five times its cores; all else is three runs on an idle one.

## One read or many

The workers that encrypted a row also read it, as many as there were cores, from 4 to 16. On a disk their reads arrived out of order: 1,100 seeks a GB for frames, where `cat` has 65.
On a share, four were too few.

| Option | Verdict |
|---|---|
| Read in order while reads take over 3 ms | a share's reads are as slow as a disk's, and there order is the worst choice |
| `fadvise` ahead of the readers, in order | needs no choice, but is Linux's alone, and reads twice from a share that bypasses the cache. Not built |
| A ring of plain rows ahead of the encoder | 64 MB more. The gap between two rows was measured at 1 ms of 400, so there is nothing to gain |
| Time a row with 16 reads, then use one for as long as it keeps up | chosen. If one falls behind, the others join in mid-row, so a wrong guess costs a share 60 ms |

Each step, for frames with no limit on the link (busy):

| Step | Seeks a GB | Share of the floor |
|---|---|---|
| Before | 1,117 | 0.71 |
| The reader (7bd33d7) | 462 | 0.84 |
| A loss costs one row of many reads, not nine (fe69b13, 8481353) | 413 | 0.85 |
| The sample for proofs is taken at the end (cca0fee) | 185 to 194 | 0.90 to 0.92 |

I blamed the busy machine for the remaining seeks, and tuned the back-off for little. A trace of each row showed the cause: the 32 scattered reads of the sample ran beside
the first rows, and made single reads look slow. They now run while the last rows drain.

The first version also let single reads "win" on a cached file, by staying within their 60 ms of lead. On busy cores that cost up to half of the encoder's rate. The lead is now at most an
eighth of a row, and only a true gain counts as a win (8481353). The rates were then level.

| MB/s (share of the floor) | Before | After |
|---|---|---|
| One file | 149 to 150 (0.85) | 152 to 154 (0.87) |
| Frames | 103 to 106 (0.62 to 0.66) | 138 to 143 (0.86) |
| USB at 940 Mbit/s, one file | 104 to 105 (0.89) | 107 to 108 (0.91) |
| USB at 940 Mbit/s, frames | 54 to 59 (0.47 to 0.51) | 102 to 105 (0.87 to 0.89) |
| From a share at 1 ms a request: 1 GB of frames; 4,000 small files, in seconds | 2.7; 4.3 to 4.5 | 2.0; 4.1 to 4.3 |

The goal of 0.9 is missed in three of the four cases at this size. The figures include the command's start and its last row, and two to four rows of 32 with many reads. With 6 GiB
those weigh less: one file and frames both reached 0.98, and frames from USB 0.95 (5b3ab01, one run each, on a machine at one to two times its cores).

"After" also has other work of the same days on the engine. The share was measured on eight cores, where the old code made eight reads at once; I did not measure four.

Sealing in place (6e4a276) removed the pool of plain pieces, 16 MB at this depth. I expected it to cost CPU, since the kernel then copies into cold memory. It did not: 1.16 to 1.25 CPU-seconds a GB, against 1.05 to 1.27 (busy).

## Resuming

`BenchmarkResumeOf8TB` has 170,000 frames and the journal of 90% of them. Warm and busy, the scan took 1.5 s, the journal 1.3 s, and the roots of the finished stripes 2.0 s with a sync each. The roots stood
in the same queue as the first row, and now have their own. Two things were far worse, and the benchmark shows neither.

| Seconds until 20 MB have moved (busy) | Before | After |
|---|---|---|
| Killed at 90% of 2 GiB, files untouched | 0.8 | 1.1 |
| The same after a `chmod`; until the end | 16.5; 18.9 | 1.9; 16.4 (fd0bc15) |
| 170,000 files on a cold USB disk | 15.0 | 4.4 (5b3ab01) |

**A touched source** was compared whole before a byte moved, which is eleven hours for 7 TB. A remount can be enough to touch it. The comparison now runs beside the upload, a row each in turn, and only the seal waits for it.
Sending rows of an unproven source is safe, since a nonce follows its text. The trap is the journal: it may now get rows of two sources, and swapping a folder back restores the old stamp. So the stamp is
erased first, and a bookmark keeps the place over a kill.

**The scan** of a cold disk took 18 to 20 s. After 2 s the upload goes on by its kept listing, and stops when the scan ends. The run then decides as it always did. Swapping the source under
a running machine would save that second start, but every check of a rerun would have had to work in both orders.

I had judged it harmless that a rerun with a new `--exclude` uploads by the old listing for some seconds. A review showed that it is not: that is what someone does who sees a secret file
going out, and 175 MB of it went on, under a key that the recipients hold. Such a rerun now gets no head start (29eb59e).

While the seal waits for either, the machine encodes nothing. So a send whose rows were all encoded before the kill gains nothing from the head start, and a holder lost at the very end of a long comparison is
replaced only after it. No real client has resumed a true 8 TB: the relays' side of that is only modelled.

## CPU

The encoder takes 1.0 to 1.2 CPU-seconds a GB on busy cores. Nine tenths of it are in BLAKE3, AES-GCM and the kernel's copy, so nothing is left to gain there with these libraries. In a send at `--limit 1000Mbit` it was 28% of
the samples. Writing to sockets was 37%, and Go's scheduler 17%.

## Two workarounds that stay

Both were to go if that cost the one-machine benchmark under 10%. `batonlab bench --relays 6`, three rounds:

| | As it is | Without `putOffCollecting` | Without the timer slack too |
|---|---|---|---|
| 1 GiB: the relays' CPU, s | 11.1, 10.3, 11.5 | 10.8, 10.5, 12.4 | 12.6, 12.3, 14.0 |
| The recipient's | 2.3, 2.1, 2.2 | 2.2, 2.1, 2.4 | 2.6, 2.5, 2.7 |
| The sender's | 3.7, 3.4, 3.7 | 3.6, 3.6, 4.1 | 3.9, 3.7, 4.3 |
| The handoff, s | 1.33, 1.35, 1.48 | 1.34, 1.31, 1.56 | 1.30, 1.38, 1.61 |
| 1 MB: the fetch, ms | 53, 57, 64 | 80, 75, 97 | 62, 55, 76 |
| Its recipient's CPU, ms | 82, 84, 104 | 117, 101, 137 | 149, 121, 149 |
| 4,000 small files from the share, s | 4.1, 4.0, 4.2 | | 4.1, 4.1, 4.3 |

The slack saves relays and recipients 12 to 16% of their CPU, and with 16 reads at once a send from a share does not pay for it. I did not measure a receive onto one. Putting off the first
collection saves a small transfer a quarter of its CPU. Try the slack again if relays give up direct writes.
