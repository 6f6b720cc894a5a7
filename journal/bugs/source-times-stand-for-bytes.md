# A source changed with no change of its times, and two versions were mixed
- Rows: A6
- Scripts: no-ctime-mixes-versions, power-cut-hides-a-change-of-the-source, long-write-mixes-versions, mapped-write-on-overlay-mixes-versions, cached-reread-mixes-versions
- Tests: TestAWriteThatIsUnderWayIsWaitedOut, TestAKnownWritersCallIsWaitedOutToo, TestTimesTellNothingWhileAFileHasAWriter
- State: mended
- Cost: the first rerun after a restart or a remount reads again what it had sent; a source on a share, exFAT, FUSE, overlayfs or Windows, or with a writer, is read twice, and again by each rerun: 9 hours more for 6 TB at 180 MB/s, by arithmetic

A model that tested files found it. On exFAT an edit that kept the date, and on ext4 one long `write` that had begun before the scan, gave a recipient a file that was neither version.

Times were trusted on every file system but tmpfs, and beside an open writer. Now they are trusted only on a list of local file systems, and only if a read lease shows that nobody has the file open for writing.
Otherwise the source is read again before the seal, and its stamp is zero, so that no later run trusts it either.
At first that second read could come from the kernel's cache, as a model that tested the fix showed on a share. The scan and the check now drop each such file from it.

Only a file's owner gets a lease. Distrusting every other file would double the reading for most studios' sources, so there a change time that is over an hour old is trusted: one call writes at most 2 GB.
A write can stand still for longer, as on a hung share that it copies from. On Linux it holds the file's lock meanwhile, so the scan makes a call that needs that lock, and waits. That was tested on ext4.
What stays unseen is a direct write that stands still for over an hour, and on a share a write that does so through both reads. No reader can tell either from a finished file.

A model that tested power cuts showed that `fdatasync` saves a write in place and not its times. After a cut within the next seconds, a rerun mixed both versions on XFS and ext4.
The stamp now covers the boot, and on Linux each mounting of the source's drives. Linux before 6.8 can give a drive that is plugged in again its old number, and macOS gives none, so there only a restart shows. The macOS part was not run.

## It came back when the two reads moved closer together

`long-write-mixes-versions` failed once on a busy machine. The scan waited for a write only where it could not see the writer. Where it saw one, it relied on the second read.
That read used to follow the upload, seconds later. It now runs beside the upload, so for a small file both reads can fall into one short pause of the write. They then agree on a half-written file, and no time moves when the write goes on.
That cause is from reading the code; the failed run left no trace. The scan now waits for the write in both cases, so any later write moves the times.

On file systems whose times are not trusted, such as shares, the scan does not wait. One call that stands still during both reads can still go unseen there, and the package then holds the file as it was at that moment.
