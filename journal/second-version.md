# A second version

A corrected master differs from the first in a few frames, and cost a whole new upload: 13 hours for 6 TB at 1 Gbit/s. The goals were the changed bytes plus 1% for
3,000 frames of which three change, one is cut and one inserted; under 1% for 1 MB in a file of 10 GB; and a wait of one read of the source plus the upload.

The rules made it hard, not the delta. The sender may have overwritten the first version. A recipient may never have had it. Nobody may gain a cut frame. Relays upgrade late, so
they can be taught nothing. And "safe" must cover bytes that this send never uploads.

Figures are from one 32-core machine over loopback with 8 relays, at three to five times its cores in other work. Byte counts repeat to 2%; times only to a factor of two.

## Three designs

The costs are worked out from the geometry, for the five places at which the 3,000 frames change. Only the last design was built.

| Design | Uploads | Why not |
|---|---|---|
| **A full package with absent pieces.** The new version has the whole geometry, and relays serve an unchanged piece from the earlier lots | all that follows the cut frame, up to the inserted one: 63% of the package in the benchmark's case, and 80% with no insertion | a cut frame shifts every later piece. A piece is sealed under its delivery's key and index, so none can be shared between two keys. Every row's parity changes, and relays would need to learn of aliases |
| **A delta of byte ranges, opened with the earlier key.** Recipients read the first delivery as its recipients, and apply the delta | the changed bytes; but all 100% as soon as one recipient is new, or one link unused | the earlier key opens the cut frames. Access rests on the earlier record, so cancelling that, or revoking someone there, breaks the new version |
| **A patch with the keys of single pieces** | the changed bytes and 32 bytes a block; with a new recipient, also the rest of about five pieces | chosen |

Format 1 already derived a key for each piece from the package key. That decided it: a patch hands out just the borrowed pieces' keys, and to relays it is an ordinary delivery and a
few more tickets for the earlier one. No relay code changed, and a test runs it on the released relays.

## What to compare with

| Option | Beyond the changed bytes, for 30 MB, 300 MB, 768 MB of frames | Verdict |
|---|---|---|
| Fetch the piece hashes from the holders, and seal the new source under the old key | 1.5 to 3%, 0.56 to 1.0%, 0.7% (worked out) | needs no state, but finds only whole pieces, of files that kept their names. Cutting one frame often renumbers all later ones, and an insertion in one large file shifts the rest |
| Content-defined chunks, hashed at every send | | not built: a rolling hash over every byte of every send, and chunks that straddle pieces, which are the unit of keys |
| An index of **cells**, written at every send, and searched for at any offset as rsync does | the recipe and listing: 0.45%, 0.05%, 0.02% | chosen |

A cell is a piece cut at the ends of files, and into parts so that a package has about 8,192. So a changed frame costs exactly that frame. Each has a 32-bit anchor of its first 16 bytes, which is cheap to
try at every offset, and a 128-bit tag. The index takes 85 to 284 kB for those packages, and about 60 MB a TB. It is checked against the lot roots on record, so an index of another run's bytes counts for nothing.
A wrong tag could not give a wrong file either: the recipe has a BLAKE3 hash of every block of the new source.

| Tag | Speed on one core | Verdict |
|---|---|---|
| GMAC under a key that never leaves the home | 5.3 to 7.1 GB/s alone, 3.8 with the cutting | chosen. It costs every send 0.15 to 0.26 CPU-seconds a GB, of about 3 |
| HighwayHash | 5.4 to 6.2 GB/s in turns with it | I expected twice GMAC's. No gain for a new dependency |
| The piece's nonce, which is a keyed hash that the send has anyway | free, but only for packages over 8 GB, whose cells are whole pieces | not built. Its key depends on the piece's index, so candidates can't be looked up by tag. Where many pieces begin alike, as with letterboxes and sparse images, the search would fail |

The search through bytes that are all new is the slow case. It rolls over one cell's length in four, which still finds any longer run and then follows it back.

| `go test ./internal/core/patch -bench See`, one core | Unchanged bytes | New bytes |
|---|---|---|
| A filter of 32 to 64 bits a cell | 1.2 to 2.2 GB/s | 224 to 278 MB/s |
| At least 256 kB of filter | 1.9 to 2.2 GB/s | 430 to 767 MB/s |

Chunks of 8 MiB are searched side by side, so cores add up. The planner first decoded the whole index at once, which I put at 1.3 GB of memory for 6 TB; a stripe at a time should be 0.6 GB. Neither was run at that size.

## Cut frames

A piece at the edge of a change holds both kept and cut bytes. Its key may go only to someone whom the earlier version names.

- If a recipient is new, or has a new link, only whole pieces are borrowed, and the send says how much that costs.
- Otherwise such pieces are borrowed if that saves over 0.25% of the package and 256 KiB, and the loan is marked. `add` then refuses anyone whom the lender does not name. For large packages five pieces are under that share, so `add` just works.
- A proof with files reveals the package key and, with it, the recipe. So the borrowed keys are sealed again, under a key that travels only in recipients' wrapped keys.
- One shared reading key for the lender would have been smaller than a ticket each. But a revoked recipient could go on fetching with it.
- The recipe's hash could have gone into a statement, or the offer's salt. Either would have let a proof be made for other files. It is in the listing, which the root covers.

## Keeping the earlier lots

| Option | Verdict |
|---|---|
| Lengthen the earlier delivery's terms by an amendment | a cancel still deletes, and the new version's end is not known in advance. An old record node would vote for it, and not honour what it is meant for |
| Have relays count references | relays upgrade late |
| A **loan**: a new voted statement in the lender's own record | chosen. It is a promise like an added recipient, so the three rules for a race with a release apply as they are. An old node can't decode it, so it can't vote for it |

The model in `TestNoPromiseIsReleased` got two more races for it. A loan goes only from a delivery that is handed off to one that is not, so two can't keep each other.
Expiry used to be the release itself. A lent delivery must end for its own recipients while its data stays, so nodes sign a separate `expiry`.

A third version borrows from the first and the second directly, never through a chain, so a receive has one step for each lender. There are at most eight; beyond that the newest bytes are uploaded again.

"Safe" counts the patch's lots and the borrowed ones together. That can't be asked of terabytes: at 5% churn an hour, some of 23,000 lots always lack a copy. If reading the source again takes longer than a repair,
it is enough that each borrowed lot has been seen whole since the loan and none is endangered, and the send gives the true count. That branch has not run at its real size.

With this, the first version still waited for ever for a recipient who had gone straight to the second. Such recipients are now excused as withdrawn ones are.

## The recipient

A signature for the earlier version says nothing of what is on the disk now. So nothing local is trusted: every block is hashed against the recipe, wherever it came from, and one that fails is fetched.
Deleted, moved, damaged and partial copies then need no cases of their own. Equal files stay in place, so updating 6 TB needs room only for the changed files. Changing a large file in place would save its
copy, but a power cut would leave neither version.

A cut file is deleted only if its bytes are still as delivered. Sizes and times would not do, since frames all have one size.

## Results

[Performance](../docs/performance.md#a-second-version) has the table. With the source dropped from the cache, a second send of 1 GB read 1,000,001,536 bytes from the device, in each of three runs.
Each chunk is read with the first cell of the next, so a share that bypasses the cache is read up to 1.125 times. A source on tmpfs is read twice, as for any send.

Small packages miss the goal, since about 0.6 MB is fixed:

| Frames of | Uploaded, with three copies | Goal |
|---|---|---|
| 4 kB | 966 kB | 139 kB |
| 16 kB | 739 kB | 557 kB |
| 32 kB | 880 kB | 1,114 kB |
| 100 kB | 1,228 kB | 3,400 kB |

I blamed the recipe. A trace of the sockets for frames of 16 kB showed 104 kB of recipe, 30 of listing and 64 of frames, in three pieces of 86 kB with three more of parity, and 160 kB to the five record nodes.
An ordinary send of one file of 210 kB uploads 748 kB too. Smaller pieces would save 250 kB among 8 relays, but cost about 10 kB for each further lot in a real network. So the geometry stayed.

An update of a file of 1 GB seemed to take 5 CPU-seconds, more than a whole download. The profile showed the benchmark's fault: its destination was on tmpfs, whose pages can't be dropped from the cache and so are compared
with the "device". On a disk it is one read and one write, and 0.6 to 2.4 CPU-seconds.

A download with no earlier copy fetches 0.2 to 1.1% more than the files. It took up to 2.2 times as long as a plain one on loopback. A block that spans two pieces is read back to be hashed,
which on a spinning disk comes from the cache. Gathering blocks in memory would take hundreds of MB, since pieces arrive in any order.

## What the tests found and cover

- Each ending of the first version (cancelled, expired, delivered) comes before the second send, at its start, during its upload and after it. A recipient with no copy then gets all of it, and at the end the relays hold nothing.
- One run of the kill test stopped the send 27 times, the update 30 and a whole download 31. The power was cut ten times each on ext4 and XFS, after 1 to 47 writes of an update.
- The fault check plays three series a run. Seeds 1 to 10, the last three with `--replace`, handed off 65 versions, of which 25 borrow, and broke no rule about them. Seed 6 hung an ordinary send among three lying relays of five.
- A throwaway script sent over 60 random trees through five versions each, with every kind of edit, damage to the recipient's copy and files of its own. No byte was wrong. It found that empty files, and equal files
  of a version that was uploaded whole, kept their old times and modes.
- The tests all passed before anyone used it as a studio would. That found what they could not: the embargo note was dropped, houses that came by link were shown as ids and got no word of the new version,
  and a stray link's owner who was revoked in the first version still got the second. The data was right each time.

## Left open

- A home keeps each patch's recipe for `check` and proofs: about 38 MB a TB. A recipe has at most 336 MiB, which is about 8 TB; a larger version is uploaded whole.
- A cancelled lender keeps all its lots and its share of the quota, however little is borrowed.
- A first version's bytes can be checked only by whole pieces. If a cut file shares one with a file that has rotted without a change of its time, the cut file stays, and the receive names it.
- Rebuilding one borrowed piece from parity fetches its whole row.
- Released programs list a replaced delivery as if it were the latest.
