# A second version

A corrected master differs from the first in a few frames, and cost a whole new upload: 13 hours for 6 TB at 1 Gbit/s. The goals were the changed bytes plus 1% of the package,
a wait of one read, and under 5% more CPU for a send that is never replaced. [Performance](figures-up-to-f6dab36.md#a-second-version) has the results.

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

Repair spreads a master of 6 TB over all of 2,000 relays within a day or two. At 5% churn an hour, one of its holders then leaves every 36 s. Keepers need about four minutes to notice that, wait out a reboot and make the copies.
So some borrowed lot nearly always lacks a copy. The sender can't upload that copy, since it no longer has the bytes that changed.

An ordinary send says "safe" on one roll call in which every lot has all its copies. It gets that moment by replacing a silent holder at once, and the new holder fetches from the other two. That needs the sender's signature, but none of its bytes.

| Option | Verdict |
|---|---|
| Say "safe" once each lot has been seen whole and none is endangered, as in b567e40 | It ends, but the first promise would be false at that moment |
| Wait for the keepers about as long as a whole upload takes, and then upload everything | Built first. It is never wrong, but under churn it saves nothing: see below |
| Send the lots that have become short as a further patch, until none is | Not built. Each departure would cost an upload of 10 GB, which takes 80 s at 1 Gbit/s, and it needs several seals for one version |
| Run the upload's machine on the lender | Not built. The machine falls back on reading the source, and checks proofs against a journal that the lender may no longer have |
| **After each count, sign placements for the copies that are missing** | Chosen. The count that says "safe" is unchanged. Relays learn nothing new: they get the frame with which any upload reserves a lot |

`TestBorrowingOutrunsTheChurnOfALargeNetwork -relays 60 -lot 8192` has 560 lots in fake time, with true timers, and a relay that vanishes every 36 s.
In one run each, the first design waited out its 18 minutes and uploaded everything, and the chosen one was safe after 10 s.
The first form of the test let the old design borrow too: its small files were read at once, so the lots that it left out at the start were the only short ones at the end. It now pauses in between.

That test is kind to the new design, since its lots are copied in no time. It is hard on the old one, since each departure takes a far larger share of the copies, and no pause between two is ever longer.
The true size was only worked out. If departures come at random and each leaves lots short for a time T, all are whole for a share e^(-T/36 s) of the time.

| T | Share of the time | A spell with some lot short lasts |
|---|---|---|
| 1 minute: a count, and 256 MiB at 100 Mbit/s | 19% | 2.6 minutes |
| 2 minutes: the same on slow or busy links | 3.6% | 16 minutes |
| 4 minutes: the keepers | 0.13% | 7.8 hours |

Three more rules of the first design would have cost as much:

- It uploaded again every lot that was short when the send began. Under this churn that is 1% of the package, which is the whole goal. Now a first try leaves out only the stripes that parity no longer covers.
- When the last count failed, it ran the whole upload again, with a scan of the source before the next count. Now it goes back only if the patch's own lots are short.
- One lot that stayed short, or one lost stripe, made it upload everything. Now the next try borrows all the rest. That still costs a second read, which is why the wait before it is long.

A version that is on record can't make way for another try. So the wait has no bound from then on, as for any upload.

### Which lots count

At first only the lots with borrowed pieces counted. A version could then be "safe" with no copy of its lender's parity, where an ordinary send needs all of them.

| Option | Verdict |
|---|---|
| Count the parity lots too | Parity rebuilds a lot only together with the other data of its stripe. With six unborrowed lots gone, all its copies would protect nothing |
| **Count every lot of a stripe with a borrowed piece** | Chosen. It is the rule of any send, and the verdict loses a special case |

This has two costs, which were not measured. A first try now waits for the keepers to rebuild a lot with no copy, where it used to upload that lot's bytes.
And a later try can avoid a short lot only by uploading its whole stripe. If 1% of the lots are short at that moment, half of the stripes of 70 are.

`--changes-only` borrows nothing, so it does not have this problem.

## One small change in a large file

An update for 1 MB in a file of 10 GB took 14 to 42 s, where a whole download over loopback took 8 to 12. Counting the bytes showed why. The file was read to check it, read to copy it, and read back.
Then both files were read up to their first difference, only to learn that they differ. Nobody had noticed that last step.

| Step, in multiples of the file, for a change at two thirds of it | Read | Written |
|---|---|---|
| Before | 4.36 | 1.00 |
| Begin the last comparison where the first new bytes were written | 1.33 less | |
| Check the bytes on their way through the copy, and let the guard vouch for the file as after a download | 1 less, which leaves 2.04 | 1.00 |
| Clone the unchanged ranges, on XFS and Btrfs | 1.05 | 0.01 |

The totals are from `TestASmallChangeToALargeFileCostsOneReadAndAtMostOneCopy`, with a file of 48 MB. The two savings were not counted apart.
A clone is not read back. It has the very blocks that were found right, and counts only if the old file's fingerprint is still the one from before that read. That is the rule for a file that stays in place.

Reading less saved no time where the file fitted in the page cache. The benchmark with 10 GB ran again on a quiet 32-core machine, on ext4. The earlier code did not run in turn with it, and time ran out before the third run's receives ended.

| Seconds | First run | Second | Third |
|---|---|---|---|
| The update; its CPU | 46.5; 78.8 | 15.9; 24.4 | stopped |
| A whole download of the second version | 5.5 | 5.3 | stopped |
| The second send; one plain read | 4.2; 2.6 | 4.8; 2.6 | 4.6; 2.7 |

So over loopback an update still takes three to eight times as long as a whole download. I did not find out why the two runs differ so much.

An update in place, with a journal of the old bytes, would bring ext4 and NTFS down to one read too, and would need no spare room. It was not built.
From the first write until the last, the master under its own name would be neither version. After a power cut it would stay so until someone ran baton again, and for good if they deleted the hidden folder.
A player that has the file open would see the mix, and a hard link in an archive would be changed with it. A rename has none of these faults.

The sender already read the file once: 1.16 times at 48 MB, with its sockets and the changed pieces. So what it loses against a plain read at 3 GB/s is not reading.
It seals and hashes every byte, and its reads pause at the end of each batch of 32 MiB. Which of those costs more was not measured.

### At true size

Those files fitted in the page cache. `scripts/true-size` now has the cases `send:file:local:1.5:version` and `receive:file:local:1.5:version`.
They ran with a file of 1.2 GB, 400 MB of memory, and ext4 on a modelled disk of 75 MB/s, so that one read takes 16 s. The machine was busy, and the two updates ran in turns. The disk counted the bytes.

| | Seconds, in three runs | Read | Written |
|---|---|---|---|
| The send | 17.0, 16.9, 17.1 | 1.02 | 0.00 |
| The update, with a check in place and then a copy | 51.3, 50.5, 50.5 | 2.00 | 1.00 |
| **The update, with the file assembled** | 35.3, 35.0, 36.0 | 1.00 | 1.00 |

So the sender meets its goal on such a disk. The update's first read served only to learn which files differ, and the patch already says where to look.

| Option | Verdict |
|---|---|
| Copy each byte while it is checked in place | Not built. It writes bytes before they are verified |
| Assemble every file in which the patch has new bytes | Not built. New bytes come in whole pieces, so the unchanged neighbour of a changed file would be copied too |
| **Read the pieces with new bytes first, and assemble a large file in which one is wrong** | Chosen. A file whose size has changed already takes that path, so the commit and its rules for crashes stay as they were. A trial clone keeps the old path on XFS and Btrfs |

Two cases still take two reads: a rerun of an update that was stopped, and a change that lies only in a piece which the file shares with its neighbour.

The goal of one read stays missed wherever baton can't clone, which includes Windows and macOS. A rename is the only step there that turns one whole version into the other, and it needs a second file with blocks of its own.
So one read and one write, 32 s here, is the least that a safe update costs. A whole download would take 24 s on this link, since it only writes. An update saves time only where the link has less than half the disk's rate.
APFS and ReFS can clone, but neither was at hand to try.

## Smaller choices

- A send names exactly one delivery, and is refused if that is replaced already. b567e40 worked out which version a rerun meant, and that led to a revoked recipient getting a third version.
- Recipients are copied once, into the journal. Just before the handoff the send reads the earlier record again, and follows its new revocations.
- A cancelled version keeps its number and its place among the earlier ones. So versions form a line, and a house that took the cancelled one can still update.
- A cut file is checked before the commit, by sealing its pieces again, since its neighbours are still there then. Its own hash is kept, and compared once more just before it is deleted.
- Released programs can't read a record with these statements. Showing them a trimmed record, as b567e40 did, would hide from a house that its delivery is replaced.

## What went wrong

- Under `--limit 20kB`, the count of the lender's copies timed out behind its own handshakes. It found 62 of 68 lots short, and the send uploaded everything. A count now allows for the limit.
- A recipient who had lost one earlier file and changed another was told only of the first, since the fetch came before the check of what was in place. A patch now checks first.
- The search of who has which version found that a cut file stays for one who is revoked from the earlier version, who gets no key to check it by. That is the safe side, and the manual now says so. It found nothing else in 160 stories of 24 steps.
