# Signing only for the package

A recipient verified each piece as it wrote it, and trusted the disk and every other program from then on. Reviews with real
file systems and real meddling showed four ways in which it then signed for, or said, something false.

## A failed write on overlayfs

One write of 5,000 files failed under a container's overlayfs, and the receive signed. `syncfs` there syncs the upper file system and drops its errors.

| Option | Verdict |
|---|---|
| Sync each file after the `syncfs`, as for kernels before 5.8 | Passes the test, but only while the kernel still has the inode. Over 4,096 files nothing pins it, and its error goes with it |
| Sync every file as it completes, everywhere | Simplest. An earlier review measured 12 s more on 172,800 tiny files |
| List the file systems whose `syncfs` reports; elsewhere sync an unpinned file before closing it | Chosen: ext4, XFS and Btrfs pay nothing, and the unknown is distrusted |

## Another program changes the partial data

A tagger rewrote the head of a finished file, or a sync tool added a conflict copy, and the receive signed.

| Option | Verdict |
|---|---|
| Read everything back before the commit | Certain, but ten more hours for 6 TB on a spinning disk, and what was read first can still change |
| Keep the files read-only | Root ignores it, and so does a program that renames a copy into place |
| A fingerprint of size, modification and change time when a file is finished | Misses the one huge file, which is never finished until the end |
| That fingerprint around each run of our own writes | Chosen. It costs two `fstat` a piece |
| Leases | Any reader, such as an indexer, would block for 45 s |
| fanotify, which tells our writes from others' | Containers forbid it, and it needs file handles |

With those at the commit it adds three or four `stat` calls for each small file.

Our own write hides another's that comes during it. On Linux a large file therefore also has an inotify watch for `IN_CLOSE_WRITE` while we hold it open.
Any such event is then another's, which is why both our handles of a file now open and close together. A writer that hits that window, writes nothing later
and keeps the file open past our close is still missed.

A changed file is verified again and mended, not refused: an indexer that sets an attribute also moves the change time, and must not fail a ten-hour download.
After two such rounds the receive exits 5. The last look comes after the sync, just before the rename.

Two things that the tests found:

- Deleting "extra" names would have deleted real files on HFS+, which stores accents decomposed. A decomposed name is now extra only beside its twin.
- A file that was replaced kept the other program's wider mode after it was mended.

## Replacing what was never named

The error for a folder with one file of the user's own advised `--overwrite`, which also replaced an edit of unchanged size that nobody had compared yet.
Comparing first needs the key, and so a signature, before the destination is accepted. So consent became narrow instead: `--add-beside` replaces nothing, and the
error carries the entries that it names or counts, which a caller can pass back as the only ones to replace. Anything else that differs is a new error, and the download is kept.

`check` warned of extra files and exited 0, where `verify --files` exited 4. A stale frame in an image sequence is a wrong film, so both now exit 4.

## Blaming an intact file

A proof has only the lots' roots. `verify --files` stopped at the first lot that failed, and took each of its pieces for wrong, so a sound file that filled a piece "had other content".
A difference is now a group of ranges with at least one wrong byte, and a file is blamed only if it is alone in one. Among the rest, those whose time is not the sent one are named.
With three changed frames of 40 that names exactly the three. Piece hashes in the proof would be exact to the MiB, but are 190 MB for 6 TB, and a recipient keeps only four bytes of each.
The same mistake was in `check` with no holder and no marks.
