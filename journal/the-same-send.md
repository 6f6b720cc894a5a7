# What makes two runs the same send

Three faults had one root: the sender knew too little about its source to tell "the same", "changed"
and "not there" apart. Each was reproduced through the command line before it was fixed.

| Fault | Seen |
|---|---|
| A program writes both ends of a file through a memory map | version 1 at the head and 2 at the tail, signed as complete, on ext4 and on tmpfs |
| A killed send is rerun without its drive | it cancelled the upload, and handed off what lay beneath the mount point in 50 ms |
| A finished send is repeated, or killed just before it prints | a second upload |

## Writes that move no time

The kernel sets a file's times when a clean mapped page is first written. Later writes to that page are
silent until it is written back.

The obvious cure is to sync and then note the times. It fails against a writer that never rests: 20 of 20
runs of `TestABusyMappedWriterIsNoticed`. The writer dirties its page again between the two calls, so the
noted time already includes that fault. The order must be: note the times, wait until the file system's
clock has moved on, sync. Then every later write either faults and shows, or came before the first read.
That passed 20 of 20.

Cost for 20,000 files of 8 kB, 16 at a time, on ext4 in a virtual machine:

| Way | Just written | Second pass |
|---|---|---|
| open and stat alone | 53 ms | 56 ms |
| `fdatasync` | 757 ms | 278 ms |
| `sync_file_range` | 321 ms | 59 ms |
| a read lease, which shows that nobody has the file open for writing | 58 ms | 57 ms |

Syncing also makes a send wait until a fresh render is on the disk, which it never needed. So on the
local Linux file systems the lease comes first, and `sync_file_range` follows only if there is a writer or the
user is not the owner. Elsewhere it is `fdatasync`, which an overlay passes down to the real file.

Reading everything twice would be right on any system, and doubles the reading of 6 TB. It is kept for
tmpfs, whose pages are never clean. There a send of 1 GB took 2.3 s of user CPU against 1.4 from ext4
(three runs each). Windows has neither means, and stays a documented limit.

## An absent drive

| Sign | Verdict |
|---|---|
| The source has shrunk by some share | a threshold, and people do delete files between runs |
| The device or inode of the top has changed | both change at a remount, or when a folder is rendered anew |
| A marker file on the drive | the sender must not write to its source |
| A folder that was a mount point is none now | exact; also for a drive inside the package, and for stray files beneath the mount point |
| A folder that had data has none | needs nothing stored, so it covers sends that the first version began |

The last two are used, and only when the listing differs: a source that was copied off its drive goes on.
Comparing devices misses a bind mount, so Linux is asked with `statx`. `--again` does not overrule the
check while an upload is at stake, since a script that always passes it would lose its work. Another
drive at the same place is a changed source.

## A repeated send

The journal used to be deleted at the handoff. No order of deleting and printing is safe against a kill,
so it now stays. All its hashes would be 200 MB for 6 TB, with a need to prune them. But sealing is
repeatable, and the root is on record: the attempt alone (800 bytes) can tell whether touched files still
have the same bytes. An untouched 1 GB is reported in 0.06 s.

`in_custody` says that the handoff happened, not that the data is still there. Someone who repeats a send
may do so because it was lost, so the holders are asked first. A lot with no copy means a new delivery,
even where parity might rebuild it: a needless upload is the cheaper mistake.

The terms stay part of a send's identity. Otherwise a repeat with `--expires 30d` would exit 0 on a
delivery that ends tomorrow. That made the new default of `--keep` a trap, since the same words now mean
other terms. So the first version's journals keep a name space of their own, a command looks there first
under the old defaults, and may finish what it finds there but begins nothing.

## New times, the same bytes

Times and modes are in the listing, and the listing is in the first row. So a drive that came back with every time an hour off, or a
`chmod -R`, made a new upload of 6 TB. The journal now keeps the listing while the upload lasts. If a scan differs from it only in
times and modes, the rows that were sent are compared, and the send goes on with the old listing. The price is that those arrive as they
first were, which the command says. Sending a corrected listing would need a second root.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

At the handoff the hashes are deleted, and a note of about 1 kB stays. The same send then uploads nothing
and reports the earlier delivery if:

- that is still `in_custody`, none of these recipients is revoked, and neither term was shortened;
- the listing, with its title and note, is the same, and so are the bytes. They are read, and compared
  with the root, only if a file was touched;
- a relay answers for every lot just now.

Otherwise, or with `--again`, it makes a new delivery and leaves the earlier one as it is. An absent drive
stops it as above, unless `--again` is given. A send with `--again` that is cut short resumes like any other.

Each read is followed by a look at the file: if it is gone or has another size or modification time,
the send fails. A changed change time or inode, or an added file, shows when the sender
checks the source again.

A write through a memory map moves a file's times only if its page was clean. So the scan notes the
times, waits out the clock's tick of a file that has just changed, and syncs the file, unless Linux
shows that no program has it open for writing. Pages of tmpfs are never clean: such a source is read
a second time and compared. On Windows the creation time stands in for change time and inode, so a
write that leaves size and time as they were is not noticed there.

## A drive under another mount point

A drive that came back as `RAID 1`, or under another letter, was uploaded again beside an abandoned upload.

| What makes it the same source | Verdict |
|---|---|
| The volume's id | shares and FUSE get a new one at each mount |
| The same names and sizes, at any path | two reels of DPX frames have those, and the second would cancel the first as changed |
| The same path from the top of the drive | every camera card has `DCIM` |
| That path, and the same names, sizes and dates | chosen. What was sent is still compared, as after any remount |

Such a send is a rerun in every way, so it needs no rules of its own for terms or revocations. The journal takes the new place and gives up the old one,
since another drive has probably taken that. Revocations cover both.

A drive that moves and also shifts its dates, as FAT does with the time zone, is sent anew. So is one whose upload b613c1b or an earlier release began.
