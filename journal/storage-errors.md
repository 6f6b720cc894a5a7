# Storage errors

## The problem

A receive whose sync failed was run again. It verified the staged files, synced them without an error and
signed. After a remount 14 of 20 files were wrong. Every test until then had failed calls in a mock, where a
failed sync leaves nothing behind.

So the first thing built was `lab/baddisk`: a real file system on a loop device, on a FUSE file that fails the
writes that hold a chosen text. Choosing by content picks file data, one folder's block or bbolt's head on any
file system. A thin volume can only fail blocks that were never written, and the kernel had no device mapper.

## What the kernel did

Linux 7.3. Four files of 300 kB were copied, their writes failed, `fsync` reported it, and the device was mended.

| | ext4, with or without journal | XFS | Btrfs |
|---|---|---|---|
| A second `fsync` | succeeds | succeeds | succeeds |
| A read | right, from the cache | the same | the same |
| A direct read, or any read after `POSIX_FADV_DONTNEED` | `EIO` | wrong bytes | wrong bytes |
| After a power cut | wrong bytes | length 0 | wrong bytes |
| Written again, synced, power cut | right | right | right |

Names fare the same on ext4 without a journal. A folder's block failed, the next `fsync` of the folder succeeded,
and after a power cut the package that had been signed for was not there. A repeated `join` lost its membership so.

## Options for a rerun

| Option | Cost | Verdict |
|---|---|---|
| Write a mark on failure | none | It can't be written to a failing disk, and a kill can come first. |
| Delete the partial data on failure | all of a 6 TB download | The same kill defeats it. |
| Write all that was kept again | a second write of all, at each resume | Sound, and too dear for contents. Used for names and small files. |
| Read back with `O_DIRECT` | aligned buffers for ragged files | Not on every file system. Used only for pages that won't leave the cache. |
| Drop the cache, then read back as before | a few calls a file | Chosen. It needs no memory, and also covers files that another program copied badly. |

A first run gains one small synced note in the home, of its drive. A rerun pays for each file. These are seconds from
`go test ./internal/mech/dest -run '^$' -bench 'Resume/(small|master)' -benchtime 1x`, two or three runs each, on 32 cores
with a load of 25 to 60, and ext4 without a journal. The small files were all still unwritten, which is the worst case.

| | Open, before | after | Read back, before | after |
|---|---|---|---|---|
| One file of 4 GiB | 0.0 | 0.0 | 1.4, 1.6 | 1.3, 1.4 |
| 172,800 files of 8,000 bytes | 0.2, 0.3 | 17, 24, 24 | 0.7, 0.7 | 2.4, 2.6, 7.0 |

Nearly two thirds of that opening's CPU time is the two renames of each entry. They could be left out on file systems with a journal, or
unless a mark says that a commit began. The first can't be told for ext4 from `statfs`. The second misses a block
that fails in the background and is reported to another program.

## Wrong guesses

- **That a dropped page reads as zeros.** On ext4 it gave `EIO`, so the first fix turned a wrong receipt into a
  receive that failed for ever. Kept data that can't be read is now fetched again, which also covers bad sectors.
- **That checked bytes mean a right file.** XFS stores a length only with a write that succeeds. A file ending in zeros
  passed the check, and had 90,112 of 3,000,000 bytes after the power cut. A rerun now sets each length again.
- **That dropping always works.** A page that a player has mapped stays. `mincore` finds those.
- **That relays were as exposed as recipients.** They write directly, sync through the handle that wrote, and drop the
  lot on any error: the old program passes the relay's test on the failing device. By reading, two gaps remained. Two
  commits could share a folder's failed write, of which Linux tells only handles that were open, so the folder is now opened
  before the rename. And a start signs for names that may be only cached. Renaming 131,072 files at each start would
  endanger sound names, so a lost rename was made harmless: a partial file that has its header is checked and signed for.

## The record node

With bbolt's head page failing, the old node showed `cancelled` after a restart and `uploading` after the power cut. Without
a restart it could not start after the power cut at all: bbolt's rollback reads the failed head from its memory map, and
later commits write over pages that the device's head still needs.

Exiting at each failed commit would be simplest, but a node on a full disk should go on answering. So it closes the file,
drops the cache and opens it again. If the commit is there after all, it counts.

## Other systems

- `syncfs` reports no error before Linux 5.8. There it is kept for its speed, and each file is synced after it.
- Linux may forget a closed file, and its error with it. [Pins, or else `syncfs`](fresh-look-files.md#a-forgotten-write-error), cover that.
- Microsoft's file system specification has a flush of a folder's handle persist its structure. The old code opened
  that handle in a way that fails, and ignored the error.
- On macOS `fsync` reaches only the drive's cache, and one later `F_FULLFSYNC` covers it. That was already so.

The macOS and Windows code is compiled and has not been run; Wine 8 does not start today's Go programs. Neither system
documents its way of dropping a cache as a cure for failed writes. The path for old kernels ran only with a mocked version.

## A damaged lot

A lot with a bad header or length was deleted, as "others have it". That is a claim, and for the last copy false.

| Option | Verdict |
|---|---|
| A second header at the file's end | It does nothing for lots that are already stored. |
| Correct one bit by the header's CRC-32C | Chosen: one pass, and no peer. Signatures check the result. |
| Hash the rows again, and check them against the stripe's signed roots | Chosen for all else. Among 2,000 relays a holder often has one lot of a delivery, so a keeper gives the grant. |
| Drop a damaged lot once k others pass an audit | Removed. One slice each is weak ground for deleting, and healing in place costs only the bad rows. |

A lot that has lost its header and also a row that nobody can supply stays on disk and serves nothing: the root can't vouch
for a part.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

| What was left | Counts once |
|---|---|
| Partial data, and files under the final name, also for `baton check` | dropped from the cache, read from the device and checked; partial data that can't be read is fetched again |
| Names in the partial data, and a final name whose sync was not seen to succeed | renamed again and synced |
| The key and membership of a join, and a send's attempt | written again |
| A send's piece hashes, a record node's store, a lot that is being healed | dropped from the cache and read from the device |

| System | A file is durable after | A name after | Dropped from the cache by |
|---|---|---|---|
| Linux | `fsync`, or from 5.8 `syncfs`; an older `syncfs` reports no error, so `fsync` follows it | `fsync` of the folder | `POSIX_FADV_DONTNEED`; pages that another program has mapped are compared with a direct read |
| macOS | `fsync`, and a later `F_FULLFSYNC` | `F_FULLFSYNC` of the folder | `msync` with `MS_INVALIDATE` |
| Windows | `FlushFileBuffers` | `FlushFileBuffers` on the folder; small files and lots are also moved with `MOVEFILE_WRITE_THROUGH` | opening it with `FILE_FLAG_NO_BUFFERING` |
