# Files on disk

The job: turn a folder into one byte stream and back, for one 6 TB file as well as a million frames,
with a hostile listing and a kill at any point. All figures are from a shared 32-core virtual machine
(ext4, no journal), 1 MiB writes, 16 writers, and are noisy: the load average ran from 1 to over 100.

## Writing a large file

One file of 4 GiB, written and synced, three interleaved runs each, starting on a nearly idle machine:

| Way | Seconds | CPU seconds |
|---|---|---|
| `O_DIRECT` and `fallocate` | 3.4, 5.7, 4.2 | 1.2, 1.9, 1.7 |
| `O_DIRECT` alone | 4.0, 6.1, 5.4 | 2.1, 2.9, 2.7 |
| Buffered, `fallocate`, `sync_file_range` | 6.8, 6.3, 7.4 | 58, 63, 63 |
| Buffered, `fallocate`, one final `fsync` | 17.2, 17.7, 17.8 | 139, 136, 181 |

I expected buffered writes with early writeback to be close, and wrote the direct path only to compare.
The CPU column decided it. I take the cost to be writers spinning on the file's lock: letting in one
writer at a time cut it to 14 s, but the run then took 10.9 s.

In a folder, files start at any offset of the stream, so neither buffer nor file offset is aligned.
Whole blocks are copied to an aligned buffer and the ragged ends go through the page cache. For 320
frames of 12,746,001 bytes that cost 5.7 CPU seconds against 34 for buffered with writeback, and was a
little slower (5.4 s against 4.2 s). I kept it for the CPU, which decryption needs.

Is it at the disk's floor? I can't tell closely. In three pairs a plain `O_DIRECT` script beat it
(1.5, 2.4, 3.6 s against 3.5, 4.5, 4.2 s). In four more rounds the script took 1.7 to 8.6 s and this
code 3.5 to 5.6 s, and 64 writers were no better than 16.

## Many small files

172,800 files of 8,000 bytes in one folder:

| Creating | Write, seconds | CPU seconds |
|---|---|---|
| 16 threads at once | 5.9 | 87 |
| One at a time, behind a mutex | 11.6 | 27 |
| Three at a time | 5.4 | 19 |

The mutex was a wrong guess: I thought serial work might as well be queued, but handing it from one
sleeping thread to the next costs more than the work. A bare loop over 60,000 files showed the shape:
one thread that only creates 1.0 to 1.4 s; 16 threads that also write, with 1, 2, 3, 4 or 16 let in, 3.7,
1.7, 1.5, 1.6 and 2.0 s. `O_TMPFILE` and `linkat` took 1.4 s, too little gain for a Linux-only path.

Commit took 2.9 s with one `syncfs` and 15.2 s with an `fsync` for each file. `syncfs` also waits for
other programs' writes, so packages of up to 256 entries are synced file by file, and so is anything on
FUSE or a share, where I don't trust it to reach the server.

That limit was too blunt. With 1 GiB of another program's writes pending, receiving 1,000 tiny files took 0.76 to
1.39 s with `syncfs` and 0.13 to 0.15 s file by file, in three turns. So the choice now weighs the entries against the
kernel's count of unwritten bytes.

Early writeback for every write was a second wrong guess. For 2,000 files of 1 MB it lost all three
comparisons (1.5 against 1.0 s, 8.8 against 2.1 s, 17.1 against 7.2 s), and for the 8,000-byte files it
only moved time from the commit to the writes. It stays for large files that can't be written directly.

## Names

No table of rules knows every file system, so the file system is asked: names are created exclusively
in the empty temporary tree and read back. Doing that for every file would put seconds in front of the
first fetched byte. Clashes happen only inside one folder, so only folders that hold a doubtful name
(not ASCII, a tilde, a broken rule, a clash) are tried whole. Opening 172,800 plain frames takes 0.3 s.

On a real exFAT image (FUSE) this refused both case clashes, `a:b.exr`, `a\b.exr` and a link, and
delivered a plain folder with one warning about modes. That driver accepts `take.` and `aux.wav`, which a
rule table would have refused. The kernel had neither vfat nor casefolded ext4, so FAT's dropping of a
final dot is tested only against a mock.

## The listing

Entries hold a name and their folder's index, not a path. Memory then does not grow with depth, and a
strict depth-first order makes unique, contained paths a one-pass check. The encoding is varints, not
CBOR like the rest, so that decoding fills the final slice directly. It is 15 bytes a frame: 15.1 MB
for a million. I did not measure a CBOR version.

Folders carry no time. The Finder rewriting `.DS_Store` moves its folder's time, and a resumed send
compares listings byte for byte.

A read fails on a new size or modification time, but not on a new change time: tagging or backing up a
file moves that, and the sender must be able to read again and compare hashes.

## Mistakes found by rereading the first version

- It merged into any folder of the package's name when no file conflicted. The sender picks the name, so
  `.ssh` received into a home folder would have gained an `authorized_keys`. A folder that holds other
  files now needs `--overwrite`.
- It found a size limit by truncating the largest file to length. FAT and exFAT have no holes and would
  write all those zeros. A seek answers the same question on Linux; a 20 GiB file on ext4 without extents
  and with 1 KiB blocks was refused for its size although space was short too.
- It synced by absolute path, so a deep tree that was written through handles would have failed at the
  commit with a path too long.
- It opened the descriptor for `syncfs` at the commit, too late to be told of every failed write.

## Kills and power cuts

Tests kill a real process, and separately fail the disk, before each disk call of four kinds of receive,
and then resume. The `sealed` mark exists because a merge is many renames: without it a kill among them
would fetch the moved files again. As a power cut, I copied mounted ext4 and XFS loop images right after a
receive and mounted the copies: the trees were identical, with `syncfs` and with a sync for each file.

## Left undone

Mending one bad file with `--overwrite` fetches the whole package, because the listing has no hash for
each file; `--only` with that file avoids it. Holes are written out. The macOS and Windows code has never run.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

These are seconds for the disk work alone, in pieces of 1 MiB with 16 in flight, on a 32-core virtual
machine with ext4 (no journal) that other jobs were using. All files are in one folder. Scans and
reads are from the page cache. Writing and reading ran as separate processes; memory is the peak of
each, with Go's default garbage collection.

| Package | Open | Write | Commit | Memory | Scan | Read | Memory |
|---|---|---|---|---|---|---|---|
| One file of 4 GiB (7 runs) | 0.0 | 3.5 to 5.1 | 0.0 | 20 MiB | | | |
| 172,800 files of 8,000 bytes | 0.3 | 5.4 | 3.4 | 67 MiB | 1.2 | 1.0 | 77 MiB |
| 250,000 files of 1 KiB, 200-byte paths | 0.6 | 7.9 | 4.2 | 172 MiB | 2.9 | 2.1 | 245 MiB |
| 1,000,000 files of 100 bytes | 1.4 | 40 | 9.2 | 237 MiB | 9.7 | 8.7 | 409 MiB |

The 4 GiB file takes about 1.5 s of CPU. Plain `O_DIRECT` writes of as many bytes took 1.5 to 8.6 s
between those runs. Small files are bound by the kernel, which creates one file at a time in a
folder. The same steps run, in one process, with:

```sh
go test ./internal/files/dest -run '^$' -bench 'RoundTrip/small' -benchtime 1x
```

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

| Cause | How it is found |
|---|---|
| Another receive of the same package into the same folder | a lock that ends with its process; the error names the process |
| Names that clash, are refused or would be altered | they are created in the temporary area and read back |
| No symbolic links | one is made |
| A limit on file size, as on FAT32 or under `ulimit -f` | tried on the largest file |
| Too little space, or too few inodes | counted in whole blocks, less what an earlier run kept |
| Something in the way | see below |
| A drive that any earlier transfer used is not mounted | the home notes the mount point; a folder beneath it is refused while nothing is mounted there |

Partial data is in `.baton-<hash>.partial` in the destination, private to the user. The hash covers
the delivery, the listing and the selection. The folder can be deleted while no receive runs. A receive
that ends with exit code 3 or 4 names it.

| Step | A run that starts after a kill here |
|---|---|
| 1. Lock, make the folders, try the names, check the space | starts again |
| 2. Write the mark `ready`, then the contents in any order | keeps the data, which the recipient checks again |
| 3. Set times and modes, check lengths, make the links, sync | keeps the data |
| 4. Compare with what is under the final name; if something is there, write the mark `sealed` | takes back what was moved, and does step 5 first |
| 5. Rename without replacing, sync, remove the marks | renames again unless the marks are gone, and checks the package in place |
| 6. After the receipt is on record, remove the area | the same |

A free name takes one rename, so the package appears whole or not at all. A merge renames each
missing or differing entry. Entries are created through `os.Root`. Where a rename can't be told not
to replace (Windows, some shares), the name is checked just before it.

On Linux with ext4, XFS, Btrfs, F2FS, overlayfs or tmpfs, files of 4 MiB or more are written with
`O_DIRECT`, and a package of more than 256 entries is synced with one `syncfs`, unless other programs have more than
64 KiB for each entry waiting to be written. Otherwise each file and folder is synced. Linux may forget a closed file's failed write,
so each such file is pinned by an inotify watch until then. Above 4,096 entries, or without watches, `syncfs` is always used.
While a folder arrives, its file system is also synced each second, unless other programs have much to write, so that little is left for the commit.
A source keeps at most about 48 files and folders open, a destination about 64.
