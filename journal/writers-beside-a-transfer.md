# Other writers beside a transfer

A model that had not written the [second read](second-read.md) or the [guards](guards-and-read-behind.md) tested them. Reading the code found four wrong receipts, and the first three were shown with real processes.

| Fault | Mend |
|---|---|
| On a share, what a rerun added to a huge file was never read back. A test had pinned that. | It is read after the fingerprint. |
| Bytes that a merge copied from a file in place counted as verified, though edited since their check. | The guard and the sums end before the copy. |
| A write by file handle, as an NFS server makes it, took the guard's deleted name and hid from inotify. | A newer, live name is kept open. This rests on the order of names in Linux's cache. |
| Change times stayed ignored after a mend, once a file had been touched at every read. | Each commit heeds them anew. They are still ignored after its third read. |

Random edits, kills and reruns ran on ext4, XFS, Btrfs, exFAT, NTFS, tmpfs, overlayfs and bindfs with and without change times. None of 218 sends mixed versions or wrote a wrong hash list; two found the test network full.
Of 290 receives after the mends, one exited 0 with wrong files or a wrong list, in a resumed merge on bindfs without change times.

## The one wrong receive

A second model repeated that case under `strace`. It replaced a file in place, keeping its size and times, at a random moment after the download.

| The file was replaced | This code | b613c1b |
|---|---|---|
| before its last read | 22 mended | 28 mended, 3 exited 5 |
| after that, while the command ran | 11 exited 0 with that file | 3 did |

Every trial read the file at least twice, and last after the last write. Every hash list was right. So this is the stated limit, a write after the last check that moves no time. The first trial had no trace, so its own timing is inferred.

## The mends, checked

Each new test fails on the code before the mends. The changed test of a resumed huge file still pins every count of bytes, and now also demands the read of what was added.

The mend for file handles holds on Linux as it is, but no interface promises it. Linux takes a file's first cached name, and the live name is newer than the deleted one and can't leave the cache while it is open. The test "an NFS server" fails on a kernel that chooses otherwise, if it runs as root.
By reasoning, one gap stays: a request that finds the file between the two links, and opens it only after the check for writers.
A write lease would need no order, and would also see a writer that comes through `/proc`. It is not built, since [it holds up readers](guards-and-read-behind.md#a-guard-for-linux).

| Further trial | Result |
|---|---|
| A disk fills during 20 receives, on ext4, XFS, Btrfs, exFAT and bindfs | Each exited 5 and named the cause. Each rerun gave the right files and list |
| The queue of the watches overflows, and a write follows | The file is read back. This is now a test |
| Under Wine, a Windows program writes, cuts, replaces or deletes a file in 15 fresh, resumed and merging receives | It was locked out each time |
| Under Wine, it changes the source of 11 sends | Two exited 5, and nine sent one whole version. No source was locked, probably since Wine's drive does not pass for a local disk. So the sender's lock is untried |

## Progress while a send reads again

A touch during an upload sent the progress from 85% back to 0, since each further read of the source began a count of its own. Such a read now leaves the count where it is, and shows as a rate and a time left, as in a receive.
A read before any upload shows no percentage, since an upload that may follow would start lower.
