# A second version

A corrected master differs from the first in a few frames, and cost a whole new upload: 13 hours for 6 TB at 1 Gbit/s. The goals were the changed bytes plus 1% of the package,
a wait of one read, and under 5% more CPU for a send that is never replaced. [Performance](../docs/performance.md#a-second-version) has the results.

The rules make this hard, and not the delta. The sender may have overwritten the first version, and a recipient may never have had it. Nobody may gain a cut frame. Relays upgrade late, so they can be taught nothing.
And "safe" must cover bytes that this send never uploads.

Commit b567e40 had a first design, of 3,900 lines, which was never released. Its figures below are from its journal, and were not repeated. This design keeps its central idea: a patch is an ordinary delivery that carries the keys of single pieces of an earlier one.
The two designs that lost there still lose. A full package with absent pieces uploads all that follows a cut frame, and a delta under the earlier key opens the cut frames.

## How a recipient checks a patch

| Option | Verdict |
|---|---|
| A hash for each block of each file, as in b567e40 | It needed a second receive path, with its own resume, read-back, `check` and proof. The first path has since gained many rules about other programs and lying disks, and each would have had to be written twice |
| **The hashes that the whole version's pieces would have** | Chosen. The receive, `check`, hash lists and proofs with files run unchanged on that geometry, and only the source of the pieces is new. The sender seals every byte once without sending it, and a recipient with no earlier copy seals each byte once more |
| Build the files from the patch in a second step | It needs twice the disk, and `--only` would not work |

Pieces of the lender and of the whole version do not line up after a cut frame, so half-made pieces wait. In memory, one slow holder could keep two of every 64 pieces of a stripe waiting, which is 0.5 GB.
Writing the halves straight into the destination breaks the rule that a byte is verified before it is written. They wait in a scratch file whose slots are used again.

A receipt names the sealed root, so that root covers one more hash, of the `version` statement. Without it a sender could collect the votes for such a statement, hold it back until an ordinary delivery was signed for, and then prove other files with it.
Having the nodes order the two votes would not do: of seven nodes, only one honest one need have seen both.

## What the sender compares with

| Option | Cost to every send | Verdict |
|---|---|---|
| An index of cells smaller than pieces, with a GMAC each, as in b567e40 | 5 to 9% more CPU | A changed frame costs just that frame. But a piece with cut bytes may then go only to the earlier recipients, so `add` had to refuse newcomers |
| Piece hashes from the holders | none | It finds nothing after an insertion or a renumbering, and nothing once the data is deleted |
| **Each piece's XXH64 and nonce, which a send has anyway, and a hash of 16 bytes in its middle** | 28 bytes a piece in the home | Chosen. Each changed place costs about one more piece |

The 16 bytes are tried at every offset, the XXH64 picks the piece, and the nonce, a keyed BLAKE3, confirms it. They lie in the middle because frames that begin with a piece would all show the same header.
Their hash has 64 bits, since 32 would give 1,500 false hits in each MiB among the six million pieces of 6 TB. One busy core searched unchanged bytes at 6 GB/s and new ones at 0.3 GB/s (`go test ./internal/core/patch -bench See`).
After 256 new pieces in a row it searches only a quarter.

A patch has one lender, where b567e40 had up to eight. So a third version uploads the second's changes again, and no record node follows a chain of loans.

## Keeping the earlier lots

| Option | Verdict |
|---|---|
| Lengthen the earlier delivery's terms | A cancel still deletes, and the new version's end is not known in advance |
| Have relays count references | Relays upgrade late |
| A loan that also puts off the earlier version's expiry | It saves one statement, but the old version with its cut frames could be fetched past the time that its sender set |
| **A voted loan, and an expiry that ends the lender for its own recipients** | Chosen, as in b567e40. A loan is a promise like an added recipient, so the rules for a race with a release apply as they are. `TestNoPromiseIsReleased` has three more races |

b567e40 also ended an earlier version by itself once its last recipients had signed for a later one. That made one record's release depend on a chain of others, and is left out. The sender cancels it.

## What "safe" means

At 5% churn an hour, one of 384 holders leaves every three minutes, and its lots take longer than that to mend. So some borrowed lot of a large master nearly always lacks a copy. The sender can't upload that copy, since it no longer has the bytes that changed.

| Option | Verdict |
|---|---|
| Say "safe" once each lot has been seen whole and none is endangered, as in b567e40 | It ends, but the first promise would be false at that moment |
| Wait for ever | It is never wrong, and may never end |
| **Wait for about as long as a whole upload takes, and then upload everything** | Chosen. It is never wrong, and costs about twice a whole upload at worst. **At the full size under churn it will often save nothing.** That was worked out, and not run |
| Send the lots that have become short as a further patch, until none is | Not built. Each round is shorter than the last, so it may end. It needs several seals for one version |

`--changes-only` borrows nothing, so it does not have this problem.

## Smaller choices

- A file that changes is rebuilt beside the old one, so 1 MB in a file of 10 GB costs a recipient a read, a copy and a read-back: 14 to 42 s, where a whole download over loopback took 8 to 12. Writing in place would cost one read, but a power cut would leave neither version.
- A send names exactly one delivery, and is refused if that is replaced already. b567e40 worked out which version a rerun meant, and that led to a revoked recipient getting a third version.
- Recipients are copied once, into the journal. Just before the handoff the send reads the earlier record again, and follows its new revocations.
- A cancelled version keeps its number and its place among the earlier ones. So versions form a line, and a house that took the cancelled one can still update.
- A cut file is checked before the commit, by sealing its pieces again, since its neighbours are still there then. Its own hash is kept, and compared once more just before it is deleted.
- Released programs can't read a record with these statements. Showing them a trimmed record, as b567e40 did, would hide from a house that its delivery is replaced.

## What went wrong

- Under `--limit 20kB`, the count of the lender's copies timed out behind its own handshakes. It found 62 of 68 lots short, and the send uploaded everything. A count now allows for the limit.
- A recipient who had lost one earlier file and changed another was told only of the first, since the fetch came before the check of what was in place. A patch now checks first.
- The search of who has which version found that a cut file stays for one who is revoked from the earlier version, who gets no key to check it by. That is the safe side, and the manual now says so. It found nothing else in 160 stories of 24 steps.
