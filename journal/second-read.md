# A sender's second read goes beside its upload

On a share, only the bytes can show that a file was edited, since a program can put every time back. So commit b613c1b read such a source again
after the upload, and twice more for `--mhl`. No benchmark showed the cost, because their files fitted in memory. `scripts/true-size` does.
[Performance](figures-up-to-f6dab36.md#on-users-disks-at-true-size) has its method and the current figures.

In the figures here the disk is 1.5 times as fast as the link, so a pass over it takes 0.67 of the link's time. "Busy" marks single runs on a machine
with up to five times more work than cores.

## When to read again

All rows are of one moment if each was read alike before that moment and after it. It does not matter which of the two reads is sent.

| Option | Time, reasoned | Verdict |
|---|---|---|
| Read again after the upload | 1.67 | as it was |
| Read each row again shortly behind the upload | 1.33 | unsound: an edit to a row that is finished and to one that is not yet begun mixes two versions |
| Trust a share's change time, after a probe | 1.00 | a sender must not write to its source, so it can't probe, and an SMB client can set that time |
| Read from the end until the upload is met, and then read the beginning again | 1.33 | chosen |

The rows of an earlier run have had their first read. So a rerun from 90% needs 1.1 passes, where it took two: one to compare what was sent, and one after the upload.

- **Only rows with a doubtful file are read twice.** Before, one log file with a writer made the whole package doubtful.
- **The moment is cheap.** A prototype walked all files there to drop the cache. Now a file's pages are dropped whenever it is opened, and the moment only closes the open files.
- **The comparison keeps the piece's true hash.** XXH64 would take less CPU, but collisions in it are easy to make.
- **A rerun whose dates have moved compares first.** New dates mostly mean new bytes. Reading the unsent part first would hide that for hours, so such a rerun pays for the sent part twice, as before.
- **A file that is only touched must not end the send.** The read beside the upload then gives up, and the old check after the upload runs.

The price is that an edit which keeps all times, and touches only rows that were read twice, goes unnoticed. The recipients then get the whole earlier version. That could happen
before too, but only during the last pass. A first run keeps in step with its upload so that this window stays small.

## Each change's gain

| Change | Case | Before | After |
|---|---|---|---|
| Reading beside the upload (dd7b7c77, busy) | frames from a share | 1.55 | 1.43 |
| A shorter trial of many reads, and a lead of an eighth (8f5367fd, busy) | the same | 1.43, with 730 seeks a GB | 1.37, with 349 |
| Small files beside their neighbours (63a5f7b0, busy) | 170,000 files of 9 kB from a local disk | 65.6 s, with 8,006 seeks a GB | 42.8 s, with 1,178 |
| That and dd7b7c77 together (busy) | the same from a share | 174 s | 85 s |

From a share, `--mhl` went from 2.86 to 1.28, and a rerun from 90% from 1.43 to 0.67 (busy). Those are the gains of dd7b7c77, which removed whole passes, and 8f5367fd together.
The figures for b613c1b, but for the small files, are from an earlier study with the same script.

A comparison in turns on a quiet 32-core machine gave no figures: with 15 cases side by side, neither build's runs ended within the 200 s that I allowed. I did not find out why.
In those runs a cached send of 170,000 files took 4.3 to 5.6 s, and with b613c1b 3.5 to 8.3 s, which is too noisy to show a gain or a loss.

The shorter trial made the reader's test fail now and then: a reader that goes from a share to a disk kept many reads for up to 128 rows. It now tries single ones after 16.
The figures here are from before that change.

A trace of the run at 1.43 showed two losses. Each of the [reader's](reading-the-source.md) two trials of many reads cost 1.2 s. And the disk idled for 2.8 s around the meeting point,
where the server's cache fed the upload and the second read was not allowed ahead.

I blamed the scan for the small files, and was wrong. A cold `ls -U` of that folder takes 7.5 s, a `stat` of each file 1.5 s more, and `cat` 30 s. With the link's 32 s the floor is 41 s.
The loss was two rows in which the reader tried 16 pieces at once: each piece had 110 files, and the disk sought for nearly every one, for up to 16 s a row.
Now the files of one piece are read side by side, which also hides a share's round trips. From the share the disk is busy for 70 of the 85 s. The rest is in the scan, at the pace of FUSE, and stays.

## Hash lists

A file's XXH64 needs its bytes in order, and the upload reads them in order. So each row feeds the list before it is sealed. A row that is read again feeds it only if it matches the journal,
so the list can't be of other bytes than were sent. That also removed a second scan.

A rerun would have to read the sent part again, so the hashes' state is saved each minute. It is deleted if the journal has lost a row that it covers, or if a run without `--mhl` comes between.
A send that only reports an earlier delivery still reads the source once for its list.

## Windows and macOS

| System | Option | Verdict |
|---|---|---|
| Windows | Compare NTFS's change journal numbers | not built: other file systems have none, a drive's journal may be off, and nothing here can test it |
| Windows | An opportunistic lock, which tells of a writer and does not stop it | not built: it is kinder, but nothing here can test it |
| Windows | Hold each file open, shared only with readers | chosen. A program that saves such a file during the send gets "in use", where the send used to fail at its end |
| macOS | Compare generation counts | chosen for files that changed in the last hour, which were read twice |

Cloud drives may call themselves NTFS or FAT32, so a held file counts only on a disk volume. At most 200,000 files are held; that bound is a guess at what the kernel's memory bears.

The Windows test ran under Wine 8, after the drive was given a disk volume's name. The macOS code was only compiled. exFAT on Linux is still read twice; a watch could spare that.

## Progress

After an upload at 100%, a rerun used to show hours of comparing from 0%. One count now follows whichever of upload and reading is further behind, so the time left covers both.
From 90%, all the reading stands for the last tenth, so the rate that is shown is then lower than the disk's. A full read that nobody could foresee, after a file was touched, still has a count of its own.
