# Other writers beside a transfer

A model that had not written the [second read](second-read.md) or the [guards](guards-and-read-behind.md) tested them. Reading the code found four wrong receipts, and the first three were shown with real processes.

| Fault | Mend |
|---|---|
| On a share, what a rerun added to a huge file was never read back. A test had pinned that. | It is read after the fingerprint. |
| Bytes that a merge copied from a file in place counted as verified, though edited since their check. | The guard and the sums end before the copy. |
| A write by file handle, as an NFS server makes it, took the guard's deleted name and hid from inotify. | A newer, live name is kept open. This rests on the order of names in Linux's cache. |
| Change times stayed ignored after a mend, once a file had been touched at every read. | Each commit heeds them anew. They are still ignored after its third read. |

Random edits, kills and reruns ran on ext4, XFS, Btrfs, exFAT, NTFS, tmpfs, overlayfs and bindfs with and without change times. None of 218 sends mixed versions or wrote a wrong hash list; two found the test network full.
Of 290 receives after the mends, one exited 0 with wrong files or a wrong list, in a resumed merge on bindfs without change times. That trial kept no trace.
A second model repeated its conditions 41 times under strace, replacing a file by one with the same size and times. All 22 replacements before the file's last read were mended, and the hash list was always right.
The 11 that came after that read went unseen, as the manual says they do, and 8 came after the command had ended. b613c1b missed 3 of 3 such late ones too. So we infer that the first result was this limit.
Windows, full disks and an overflowing watch were not tried.
