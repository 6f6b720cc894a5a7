# A recipient that does not read its files back

## The problem

To stop [signing for another program's writes](bugs/times-stood-in-for-bytes.md), commit b613c1b read every file back after the download, and twice on shares, Windows and macOS. For 6 TB at 1 Gbit/s onto a spinning disk that makes 24 hours of 14.
No benchmark showed it, since their files fit in the cache. `scripts/true-size` does: it limits the memory and models the disk.

The rule now is that all bytes were right at one moment. A file counts while it has a fingerprint (size, times) that was taken before it was found right. It is found right by a read, or by a **guard**, which shows that it had no other writer.
A second read of what baton has written and read shows nothing more, since a write can come behind it just as behind the first.

## A guard for Linux

Fingerprints can't guard one huge file, since baton's own writes move its times until the end.

| Option | Verdict |
|---|---|
| fanotify, which names the writing process | A prototype reached 1.00. But it can't tell baton from a program that embeds it, its queue must be read all the time, and containers forbid it |
| A write lease, which any other open breaks | Sound, by reasoning. But a reader breaks it too, and waits 45 s if baton is paused. Not built |
| inotify for `IN_CLOSE_WRITE` only | Misses `truncate` by name |
| **inotify with `IN_EXCL_UNLINK`** | Chosen. baton opens the file through a hard link and deletes that link, so its own writes make no event. Any event is then another's, also from the same process |

Each watch ends with its first event, so nobody has to read the queue meanwhile. A write through a map makes no event, but its file is either closed, which does, or still open, which a read lease shows.
A program that hides in the same way must make a link, so a change of attributes counts too. The price is that `chmod` on a huge partial file has it read back.
When a file is whole, its fingerprint takes over and the watch ends, so at most about 256 inodes are pinned. With no watch, the file is read.

A writer that opens baton's own descriptor through `/proc` is not seen. It could as well write to baton's memory.

## Windows and macOS

On Windows a file is opened without `FILE_SHARE_WRITE`, and held until just before the rename. Handing over to a fingerprint when each file is whole would save handles, but the writing handle must close before one can open that denies writers, and a tagger that retries would hit that gap.
Its tests ran under Wine, which found that a held file can't be synced. Shares get no guard, since a program on the server may ignore share modes.

macOS offers no guard. Its fingerprints include the generation count of APFS and HFS+. That code is only compiled, as is that for Windows on a share. ZFS, NFS and SMB have not been run.

## Reading behind the download

Where a probe shows that change times move, each file is synced and read as soon as it is whole. I expected the floor of two passes, 1.33. But the share's server mostly still has the frame in its cache, so the read is nearly free.
Where the probe fails, the one read comes after the download.

## Each change by itself

Stretch in `scripts/true-size` with 1 GB, a link of 50 MB/s and a disk of 75 MB/s. Each is one run on a busy machine. "Before" is commit b613c1b with 1.6 GB, except in the last two rows.
Each change acts on a case of its own. [Performance](../docs/performance.md) has the runs in turns.

| Change | Case | Before | After | Passes read |
|---|---|---|---|---|
| The guard | local: one file; frames | 1.68; 1.85 | 1.00; 1.00 | 0.02 |
| One read, in order | share, one file | 3.75 | 1.76 | 1.00 |
| That read behind the download | share, frames | 3.72 | 1.07 | 0.03 |
| Files that are there are checked in place, not copied | 90% there: local; share | 5.05; 9.21 | 0.75; 0.90 | 0.92 |
| Fingerprints are taken before a rerun's check | frames from 90%: after a kill; after a share's remount | 1.65; 4.04 | 0.78; 1.02 | 0.93; 1.00 |
| A hash list takes the pieces as they pass | `receive`; `check` | 2.34; 1.36 | 1.00; 0.70 | 0.02; 1.02 |
| A rerun checks a huge file last if it has no guard | one file from 90%, share | two passes, reasoned | 0.84 | 0.93 |
| Small files have checksums of their own, and the download waits for their read | 170,000 files of 6 kB | 580 s | 38 s | 0.04 |

## What failed

- **Tiny files were read through their pieces, with no limit on the lag.** A file across two pieces had 350 neighbours read again. The reader fell behind, lost the cache, and then paid a seek for each file. Of the 38 s that are left, the disk needs 21 to write 1.55 times the bytes in whole blocks.
- **A guard vouched for a file with holes.** A file under the final name differed in one piece, and was deleted before the commit had copied the rest. The read back had covered such slips. A guard now counts only if every byte was written or checked. I found this by reading, after all tests had passed.
- **The hash list stopped catching up at the commit.** One row of parallel reads then put it out of step, and a huge file on a share took 2.33 instead of 1.76.
- **The reader's trials of many reads at once** cost a share on a spinning disk over a second each, and a burst of writes made it keep to that way for long. It now returns sooner, and tries less often. `cat` needs 0.70 for a pass whose floor is 0.67.

## What is left

- Reruns and merges of frames read each byte about once, but miss their floors by 10 to 60%. They make up to 1,600 seeks a GB, where `cat` makes 65. Writes beside the reads and the reader's trials explain some. [A later entry](files-in-order.md) has the cause of the rest.
- A hash list reads early pieces again from the cache. With 400 MB for the program and its cache, at 2 MB/s, they were gone, and the receive took 1.42. With one huge file it also starts at the first stripe, so a crowd with `--mhl` is not spread.
- Tiny files lie on the disk in the order of 32 parallel writers, so reading them later takes a seek each.
- The time left takes the disk to be as fast as the link, until the reading begins.
