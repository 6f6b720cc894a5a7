# A node vouches only for the file that is under its name

## The problem

A handle outlives its name. Writes and syncs succeed after another program has deleted the file, or has renamed a copy over it, as the rebalancing of a disk pool does. A model that tested baton showed three results with real processes:

- A relay filled its open `.part` files while older copies had taken their names. It renamed the copies to `.lot` and signed for them. The send said "safe", and the package was lost once the other two relays left.
- Record nodes stored a receipt in deleted databases. After a clean restart the receipt was gone.
- A cleaner deleted a running node's lock file. `doctor` called the node stopped, and a second start advised moving the sound database away.

## The options

None but the chosen one was built. The others fell to reasoning.

| Option | Verdict |
|---|---|
| Compare the inode numbers of the handle and the name | It can fail both ways. Some shares and FUSE drivers give one file changing numbers, which would stop a sound node. A pool that works by path answers for the handle and the name alike, and so hides the very replacement that it makes |
| Look for a link count of zero | It misses a file that was moved aside, and one that has a second hard link |
| Hold every folder open, and work relative to it | It keeps a disk from being unmounted, and the next start goes by the name anyway |
| Read each lot again in full | It is exact, and doubles the disk's work in an upload |
| **Read the last write back by name** | Chosen. `disk.Confirm` needs nothing of the file system but reads |

A copy is read from start to end. A lot's header is written last and lies first, and so does the page that ends a commit of the database. The ledger only grows. So a copy that has the last write has all the others. The read goes past the cache, since under FUSE one cache may serve both files.

## What each file gets

| File | Check | If it fails |
|---|---|---|
| A new lot | its header, after the rename | the lot is dropped, and the relay goes on taking others |
| A repaired lot | all of it, after the rename, since a repair has no last write that vouches for the rest | it stays damaged, and is repaired again |
| The ledger | its last page, before and after each append, and at each probe | it is written anew from memory |
| `record.db` | its first two pages, after each commit and every 4 s | the node writes the open database back |
| The lock | every 4 s: still locked, and the holder's note is this run's | it is taken again. The node stops if another process has it at two looks in a row |
| `identity/` | it has the node's key, before the ledger or an epoch's file is written, or the key is erased | nothing is written |
| `lots/` | a marker names its relay | a second relay refuses the folder |

Stopping the record node would have been simpler than writing back. But its handle is then the only way to what it acknowledged between the copy and the rename, and one job on shared storage hits all five nodes. The node never overwrites a database that is another node's, has a later commit, or is open elsewhere. It answers no user until that file is moved away.

Reading the code found three more cases of the kind:

- New files were opened with truncation, which wrote through a link. They are now created exclusively, and the same handle is used.
- A copy could return under a lot's earlier name. The next start adopted both, and the repair of one would have ended under the other's name. Only one is adopted now.
- After a failed commit, a record node opened whatever was under the name, and went on with its old memory. It now stops unless the commit's number fits.

## What a tester found

A model that had not written the code tried it on real processes, and found three faults. Each showed on the first build, and no longer does.

| Fault | Cause | Now |
|---|---|---|
| Five nodes had no room to write their databases back, and refused a receipt. The recipient tried again and was told "complete". A restart lost the receipt | The refused commit was in the open file, and reads showed it. Only the call that writes asked whether the file was in place | The one gate of all answers asks. Peers may still merge from such a node, which can only save what it has |
| On bindfs, a job beneath the mount put old copies over five databases. All five nodes stayed down with "timeout" | The kernel has one lock for both files there, so each node took its own lock for another process's | The node moves to its new copy first, looks at the other file again, and only then renames. The second look also covers the time of the copying |
| `relay set --store` accepted the store's `lots/` folder, and the next start's hint led to giving up every lot | Both markers had one name and one text | The marker in `lots/` is `baton-lots` |

These passed: an upgrade from f6dab36's folders on bindfs and exFAT, with a read-only store and with a read-only `identity/`; a database replaced through bindfs or on exFAT; deleted lock files on both; a restore from a backup; and a moved store.

## A shorter copy on a pool

The script of the second fault, `record-node-on-a-pool-waits-for-its-own-lock`, later failed once in CI, and then in 4 of 40 runs. Up to four of the five nodes had stopped with "the file is damaged".
A wait in the script was suspected, and was not the cause. bbolt doubles its file as it grows, and in this story it goes from 128 to 256 KiB at about the time of the copy.
A pool that works by path has one inode in the kernel for both files. Once anybody looks at the name, that inode has the copy's length, and the node's own pages beyond it are gone: its memory map faults, and a read ends early.

| The copy | Runs that failed |
|---|---|
| as it came | 4 of 40 |
| made before the databases had grown to over twice their length | 2 of 2 |
| made two sends earlier, and padded to 8 MiB | 0 of 40 |

So the fault is baton's, and it is open. The node answers nothing wrong: it stops, or stays down with the reason, and its next start has an old disk and catches up.
These were considered, and none was built:

| Option | Why not |
|---|---|
| Extend the file to its true length before copying it | Any `stat` of the name, by any program, shortens it again while readers use the map. A fault inside a commit leaves bbolt locked |
| Read the rest with `O_DIRECT` | The node would still have to survive the fault |
| Open the database under a second name, a hard link | It changes every store's layout, and needs links, for a job that nobody should run |

The script now pads its copies, so that it always meets the lock. `record-node-on-a-pool-stops-at-a-shorter-copy` always meets the other case, and is listed as open.

## What it costs

| | Cost |
|---|---|
| A commit | 0.14 ms, of 0.81 ms for an empty commit with the check (`BenchmarkConfirm`, one run on a busy machine with a virtual disk) |
| A lot | one direct read of its header, and two cached reads of the ledger. Not measured; on a spinning disk it is one more seek |
| A repair in place | a second read of the lot |

The first build read the database through the relays' asynchronous queue. Its goroutine then began inside a test's fake time, and stopped that clock for good. A record node has threads to spare, and now reads in the plain way.

## What it can't do

- A program that writes old bytes into the same file, or replaces a file after the node has answered, does damage like a failing disk. Audits and the scrub find it in a lot.
- A record node that is killed within 4 s of such a replacement starts from an old disk, and catches up.
- On an SMB mount the database's own lock refuses other handles, so that refusal counts as proof. This follows flock(2), and was not tried on a share.
