# The lot store

## The problem

A relay must never sign for a lot that a power cut can take, never pass its capacity, start at once on
a large disk, and never serve damaged bytes. It should also keep up with the disk.

## No index

The starting design had a small database that could be rebuilt from the lots. It was never built. The file's
name holds the delivery, the lot, the size and the state, so listing one folder gives the whole account.
There is nothing to corrupt, recount or keep in step. A start on 131,072 (empty) lot files answered its first
status call after 0.7 s with 90 MB of memory, on a machine at a load of 300.

Details that came from thinking through crashes, before any test:

- One sync can't order the header after the pieces, so a valid header proves nothing. The rename after the
  sync is the commit.
- A relay killed between the rename and the folder's sync finds the `.lot` at its next start, signs for it,
  and could still lose it to a power cut. So a start syncs the folder.
- Files are removed in the background. A lot that is dropped and reserved again would share its name with the
  file that awaits removal, hence the serial.

The crash test cuts power before every operation, with none and with 8 random parts of the unsynced data.
It passed at once, so it was checked by breaking the store three ways. Without the file's sync, without the
folder's sync, and without the sync at the start, it failed each time.

## Direct or buffered: the first guess was wrong

The first version (301b4cb) used `O_DIRECT` for everything, and kept the sender's latest pieces in memory for
the peers. The guess was that sparing the copy into the page cache would be both faster and cheaper.

On the shared development machine (load 90 to 190, so only the order means much), 1 GiB to 6 relays, three
runs in turns:

| | Handoff, s | Fetch, s |
|---|---|---|
| Direct, recent pieces in memory | 4.5 to 4.7 | 2.5 to 3.5 |
| Direct, none in memory | 3.8 to 4.5 | 2.5 to 3.2 |
| Buffered | 3.1 to 3.8 | 1.5 to 1.7 |
| Buffered, writeback started after each piece | 2.3 to 3.7 | 1.3 to 2.0 |

Direct was the slowest, and the memory cache bought nothing. The disk takes 254 segments a request, and a 1 MiB
buffer on small pages can be 257. A small program wrote and read 2 GiB from 32 threads, three times in turns
(the load fell meanwhile):

| | Write, s | CPU, s | Read, s | CPU, s |
|---|---|---|---|---|
| Direct, small pages | 6.05, 3.77, 3.30 | 0.73 to 0.76 | 6.91, 3.84, 3.33 | 1.60 to 1.91 |
| Direct, huge pages | 2.96, 1.72, 0.87 | 0.30 to 0.55 | 4.81, 1.59, 0.83 | 0.68 to 1.31 |
| Buffered, early writeback | 2.55, 1.62, 0.89 | 1.46 to 1.67 | 0.09 to 0.19 | 0.50 to 0.53 |

So the buffer pool now asks for huge pages (af69fab). With that, on a quiet 32-core machine, 2 GiB to 6 relays
with 4 threads each, three runs in turns (1c19505, and the same with buffered files):

| | Handoff, s | Fetch, s | Relays' CPU, s |
|---|---|---|---|
| Direct | 2.50 to 2.80 | 1.55 to 1.82 | 28.7 to 30.6 |
| Buffered, early writeback | 2.77 to 2.95 | 0.80 to 0.82 | 30.4 to 30.8 |

Buffered was chosen at first (aa3ee46): about the same CPU, and the whole job takes 3.6 s instead of 4.3. The last
direct commit is 1c19505. The memory cache is gone.

Two things speak against it, and remain true:

- The gain is a warm cache. A recipient who comes days later reads from the disk either way. That case was not
  measured. Several recipients of one delivery do gain.
- On a virtual machine, memory that the guest has not touched lately is dear. The first buffered run on a fresh
  machine cost the relays 76 CPU-seconds instead of 38 to 40, and one profile on the development machine had
  15.7 of 29.6 s in `pwrite`.

Two things followed from the cache. Audits and scrubs still read directly, or they would check memory instead
of the disk. And a filling lot keeps one descriptor open until its sync: the direct version opened the file for
each write, but a writeback error can be forgotten once nobody has the file open.

## Direct again

A day later 4 GiB took 13.6 to 18.3 s to hand off, against 5.3 to 13.5 for the direct 1233a49, and the buffered writes
were the suspect. One build with switches, on a fresh 32-core machine, three rounds in this order:

| 4 GiB | Handoff, s | Fetch, s | Relays' CPU, s |
|---|---|---|---|
| Buffered | 17.9, 14.6, 14.2 | 6.0, 2.8, 6.9 | 145, 63, 63 |
| Direct, read in 256 KiB | 6.6, 14.1, 15.3 | 9.4, 7.7, 6.3 | 66, 69, 66 |
| Direct, read a piece at a time | 5.6, 13.6, 17.0 | 2.4, 3.6, 3.1 | 58, 63, 60 |
| Only writing the same bytes: buffered; direct | 5.0, 5.9; 10.1, 9.9 | 10.1, 8.4; 2.5, 7.1 | |

The suspicion was half right. On memory that the machine had never touched, the cache more than doubled the relays' CPU and tripled
the handoff. After that both ways took 14 s, because the disk has a quick and a slow state, and 1233a49's one good run
had met the quick one.

What had made direct fetches slow was the size of the reads. So d03110e writes directly again and reads a piece in one request, while
20 MiB last. The last buffered commit is 071423b. The cache still serves where it earns its keep: reads of up to 256 KiB, which far
recipients make, and a lot that was read more than one and a half times. A lot that is being written is never read through it. Readahead
beside a direct write might keep a row's old zeros, and the checksum would then condemn a good lot. That is reasoning; I did not see it happen.

The price: a recipient who comes seconds after the handoff no longer finds 2 GiB in the relays' memory, and takes 1.3 s instead of 0.8.
[One of the three copies is now kept cached](cpu.md#one-warm-copy), which wins most of that back.

## Checking what is served

Hashing a whole piece for each range would cost a piece of memory for each slow reader, and repeat for every range.
The header holds a CRC-32C for each 64 KiB instead, and a reader holds 256 KiB. The CRC only guards against the
disk: recipients, audits and scrubs use the sender's hash.

At first the hash and the CRC each made a pass over the finished piece. In a profile under load they took 1.45
and 1.26 s, the CRC running at a fraction of its speed in cache. Both now run on each 64 KiB as it arrives, and the
next profile showed 0.79 and 0.51 s. (Both profiles were taken at a load near 185.)

## Damage

Deleting a lot for one bad piece throws away up to 255 good ones, which may be the last. So it is renamed, left
out of the record, still served where sound, and healed in place.

The first version deleted any file whose signed head failed to verify. Rereading it showed that a mistake in a
later program's verification would then wipe every relay. A header that passes its checksum and still can't be
vouched for is now withdrawn and kept.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

| State | Begins when | Ends when |
|---|---|---|
| Filling | `Reserve` or `Mend` sets aside its whole file size | it is signed for; the sender forgets it; a write fails; its pieces miss the signed root; the relay restarts; it gives way to another sender's; or no new piece of the delivery comes for `reserve` (at least 45 s, and 8 times that for a lot that has rows and a live sender) |
| Signed | its pieces match the signed root, and file and folder are synced | a release, or damage |
| Damaged | a read, an audit or a scrub finds a bad piece, header or file size | it is healed; a release; or a copy that the sender places here anew is signed for |

Only signed lots are in the relay's record. Each start has a new boot id, and the relay signs again for
the files that it finds.

**Releases.** Apart from surplus, only a checked release deletes a lot that was signed for. The relay asks the record nodes at its
start, on their hints, soon after it meets a new delivery, and once in each `audit`. It also takes a
release from any peer's refusal. It then answers every request for that delivery with the release, until
2,048 newer ones have come or it restarts. After that the delivery is unknown to it.

**Damage.** Every byte served has passed a checksum, every audit and scrub reads the disk itself and checks
the sender's hash, and a probe looks for each of the delivery's files (at most once a second). A scrub covers all lots
once in each `scrub`, at no more than 64 MiB/s. A damaged lot keeps its file and serves its sound rows while the
relay heals it in place. It tries at once, and then at intervals that grow from `probe` to `audit`.

| Damage | Healed with |
|---|---|
| Bad rows, or a file that is cut short | those rows, from a holder or from the stripe |
| A file that has grown | nothing else: it is cut back |
| One flipped bit in the header | nothing else: the checksum tells which |
| A lost header | the rows' own hashes, checked against the signed roots that any holder in the stripe has. If no other lot here has the grant, a keeper gives it (`Grant`, for relays on the roster). Until then the rows can't be served. |

**A failing disk.** The relay tries a write every 10 s, and every second after a failure. While the disk is
full, read-only or has stalled for 20 s, it offers no space, says why in its status, and serves what it
holds. While the store's marker is missing it creates nothing, signs nothing and counts nothing as lost.

`.part` is filling, `.lot` is signed for, and `.bad` is withdrawn. A start removes a `.part` unless it has its header:
that one may have lost its rename to a failing disk, and is checked like a damaged lot. Of two files for
one lot, the higher serial counts, and the other stays until that is signed for. Other names are left alone.

On Linux a relay writes past the system's cache, and uses it only for short reads and for lots that several
recipients want. It keeps up to 128 lots' files open for reading, until the disk's next probe.
