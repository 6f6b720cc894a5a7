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
