# Reads and syncs that a recipient did not need

## The problem

After [files in order](files-in-order.md), a receive of ten minutes onto a local spinning disk still took 1.02 to 1.03 times what its link needs. Shares, reruns, hash lists and tiny files missed their goals by more.
`LOGS=DIR scripts/true-size` now keeps every request of the modelled disk. I summed those by seconds, beside the bytes on the link, and took a dump of the goroutines when one run stood still.

| Seen | Cause |
|---|---|
| 32 MB of scattered reads at the end of every receive and check | The sample for proofs was read back, in whole pieces |
| The link was idle for three minutes at 99%, while the disk read 470 MB of 600 | A lot was judged late, and rebuilt from parity. Each piece takes a read of its whole row, and the holders were no longer asked once the parity had come |
| A hash list read nothing for a while, and then all the rest | Once it had lost the cache, the writes kept it from ever catching up |
| A share gave 28 MB/s of 75, with 110 seeks a second | 16 pieces were read at once, each as a chain of requests of 128 KiB |
| 600 tiny files a second | 32 writers had made their files at once, so each piece's files lay among those of 31 others |
| Tiny files onto a share were written with 44 flushes a second | With over 4,096 files none was pinned, so each was synced as it was closed, and again when it was finished |

## Each change by itself

Cells are the stretch in `scripts/true-size`, unless they give seconds. Each is one run on a machine with three to six times more work than cores. "Tiny" files have 7 kB.
[Performance](figures-up-to-f6dab36.md#on-users-disks-at-true-size) has the runs in turns on a quiet machine.

| Change | Case | Before | After |
|---|---|---|---|
| The sample is taken from the pieces as they pass | passes that a merge of 1.2 GB reads, on a share | 0.93 | 0.91 |
| Many reads are cut into parts that follow one another (with the row above) | frames onto a share; its seeks a GB | 1.62; 2,588 | 1.33; 1,305. With 1.6 GB it was **1.66**; 1,828 |
| | frames of which 90% are there: local; share | 0.74; 0.84 | 0.72; 0.81 |
| A rebuild that has kept the disk busy for 2 s asks the holders again | modelled: one slow holder, and a slower disk | 147 s | 51 s |
| While a hash list catches up, each write waits for two of its reads | `--mhl`, one file, 400 MB of memory; passes read | 1.53; 0.98 | 1.08 and 1.15; 0.05 |
| One piece at a time makes its files in a folder | 60,000 tiny files: receive | 1.47 | 1.18 |
| | `check` | stopped at 6.2, half done | 2.45 |
| | from 90%, after a kill | stopped at 6.0 | 3.37 |
| The sweep takes files from 16 KiB, not 128 | on a USB disk with no queue, `check` of files of 100 kB; of 30 kB | 5.56; 7.08 | 0.99; 2.22 |
| | their receive through `watch` | 1.66; 1.32 | 1.49; **1.47** |
| A pin ends with its file's sync | 15,000 tiny files onto a share | 62% had come after 45 s | 47 s |
| A quarter of the user's inotify watches may be pins | the same | 47 s | 34 s |

A batch of files on a share also gets its times before any is synced. By itself that showed no gain, since the syncs at closing hid it. With the pins, most syncs now cost the server a flush and no write.

The wider sweep has a price. 50,000 files of 24 kB onto a fast disk, with no limit on the link, take 2.6 to 2.8 s instead of 2.0 to 2.1 (three runs in turns, on a quiet machine).
That is still 3.4 Gbit/s, and few recipients have more, so I kept it.

## Ten minutes, with nothing beside them

`JOBS=6 SIZE=3600 LINK=6 scripts/true-size receive:{file,frames}:local:1.5{,0,00}` runs three receives of each shape at once. The link needs 600 s.
It first ran beside 21 other cases. One file took 1.00, 1.02 and 1.02, and frames 1.01, 1.02 and 1.02. Five of the six took 12 to 19 s more than the sixth, and I suspected the busy machine.

That guess was wrong. Commit cb4237c2 ran it once more, alone on a quiet 32-core machine whose cores waited under 2 s for the host. No receive read from its disk, and all files were right.

| Shape | Whole command, s | Stretch, which leaves out the start and the last writes | Goal |
|---|---|---|---|
| One file | 618.4, 620.4, 621.6 | **1.02**, 1.01, 1.01 | 1.01 |
| Frames | 623.3, 623.4, 634.1 | 1.02, 1.01, 1.02 | 1.02 |

The script prints two decimals, so a figure that equals its goal may lie up to 0.005 above it.

## Options that lost

| Option | Verdict |
|---|---|
| One piece at a time makes its files, whatever their folder | 300,000 files with no limit on the link took 13.1 to 16.1 s, against 9.8 to 11.0 (three runs in turns, on a quiet machine). The kernel makes one file at a time in a folder. Now four folders may be at work |
| `fadvise` all of a piece's small files before reading them | `check` of tiny files went from 2.31 to 2.07, for a second open of each file on every disk |
| Read small files in the order of their inodes | A band arrives column by column, so neighbours on the disk lie up to 256 MiB apart in the package. Not built |
| Cut a sender's reads into parts too | Senders meet their goals, and a cached source would take eight times the calls. Not built |
| Have writers wait for a share's read back, as for a hash list | A share whose network is as fast as the link reads and writes at once, and would lose up to a third (reasoned). Not built |

## A change that was not sound

The earlier entry says that ext4 stores a length only if it differs. Its source shows otherwise: `ext4_ext_truncate` stores the length even if it is the same.
And ext4 stores the length of a growing file only when a write gets its block. So after a write that found no block, a rerun could have passed a tail of zeros that a remount then cuts off.
A rerun now leaves the call out only if the file's last byte has a block. I found this by reading, and did not make ext4 fail in that way.

## Wrong guesses

- I blamed the link for the ten-minute miss, since it carried 1.5% more than the package. But those runs scale the disk down to 3 MB/s, and the sample's 32 MB then take 11 s of 600.
- I blamed the server's journal for the tiny files on a share, and changed the order of times and syncs first. The log looked just the same afterwards.
- I took the misses of shares and hash lists for an effect of 400 MB of memory. They stayed with 512 MB, probably because a lot may lag by two bands.

## What is left

- **Receives of ten minutes** take 18 to 34 s more than their link needs, also on a quiet machine. I kept no logs that would show where the time goes.
- **Frames onto a share** meet their goal only while the server's cache still has each frame when it is whole. Once it has not, reads and writes share one head, and the reader does not catch up before the end.
- **Tiny files on a share** need a sync each. This server does about five for each flush of its disk, or 480 a second.
- **Tiny files on a local disk** still take about five seeks for each piece.
- **A rerun on a share** sets each kept file's length again, since the server may have XFS.
