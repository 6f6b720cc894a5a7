# Healing a delivery from its files

## The problem

A failed delivery has lost very little. In a model of 6 TB with half of the relays gone, 276 GB make it readable and 821 GB replace every lot with no copy. With a third gone those are 1.9 and 243 GB.
Only a rerun of `send` could supply them. It needed the first home's journal and the same paths and dates, it read all 6 TB before its first byte went up, and it could not upload a correction's borrowed lots. Recipients, who often have the only other copy, could do nothing.

## The choice

`role/heal` works from the record alone: the offer's salt gives the key, and the seal gives every lot's root. A census says which lots have no holder. One stripe is read and checked against those roots, and then its missing lots go up.

| Option | For | Against |
|---|---|---|
| A mode of the upload's machine | It has spares, credit and the fastest scheduler | It is built on a journal of all rows, opens stripes in order, reserves as the sender and ends in a roll call. Each needs a special case, and a recipient can use none of them |
| **One connection for each lot, 32 at once** | About 200 lines; the same for a sender and a recipient | A lone lot goes at one relay's speed, and at most 4 MiB a round trip |

The first was reasoned about and not built. A rerun of `send` now calls the same code for lots with no copy. If lots are merely short after that, it still reads the whole source and uses the upload's machine, since only that gives all copies at one moment when relays can't reach each other.

**Order.** While any stripe is lost, a round uploads only the fewest data lots that make each such stripe readable. The other missing lots follow, from the stripes that are nearest to loss. A round ends after five minutes, since relays rebuild and vanish meanwhile.

**Wrong files.** "Change nothing" and "lost stripes first" conflict: only a read of 6 TB shows that every file is right. So names and sizes are checked for the whole package, and bytes for a whole stripe before any of it is sent. A wrong byte in a later stripe exits with 4 after true lots of earlier stripes have gone up. A wrong byte in a stripe that misses nothing is never read. No false piece can leave the computer either way.

**Parity lots** cost a whole row for each piece. Making them again during the upload would read the stripe once for each, or tie all lots to the slowest relay. So the check keeps them in a deleted scratch file in the home, 256 MB each at most.

## What it gains

Real processes on one busy machine, once each, so only the counts mean much. A file of 4.3 GB lay in five stripes with one copy, and 20 lots of the last stripe were deleted.

| | Read | Uploaded | CPU-seconds |
|---|---|---|---|
| A rerun of `send` at e5ca74cd | 4.58 GB | 282 MB | 6.0 |
| A rerun of `send` now | 1.18 GB | 282 MB | 1.5 |
| `heal` | 1.18 GB | 282 MB | 1.5 |

That is one stripe, and its missing lots once more, which is the least for checking before sending. On a file system whose times can't vouch for a file, a rerun still reads the whole source first, and so read 5.48 GB where it had read 4.58. `heal` does not.
With 50 of 100 real relays killed under a package of 60 MB, `heal` uploaded 17 lots of 16.7 MB in 2 s, and the recipient signed. It has not been timed on a disk or over a long round trip.

## Three things that the files don't have

One rule covers all three: a piece that the files don't give comes from a holder, or from the rest of its row.

- **The listing** has the dates, title and note, and another home lacks it. Our first thought was that a lost first stripe then ends the matter. But a scan gives the contents in the same order whatever the dates are, and so the other pieces of the listing's row. One parity lot for each piece of the listing then gives it back. If no parity is left either, only the same name and dates, with no title, give it.
- **A correction's recipe** comes from the home or from the relays. It can't be derived, since the extents are the result of a search in the earlier version.
- **The bytes that a correction has replaced** lie in the lots that it borrows, and a relay signs only for a whole lot. They are derived where a row has no more of them lost than it has parity left. Otherwise the earlier version's files are needed, and the error says so.

## A recipient's healing

It needed no new format. Each holder of a stripe has the sender's signed roots, and gives them to any reader. The relay that takes the gift checks the lot's hashes against those roots before it sets room aside, and each piece against its hash.

| Risk | Rule |
|---|---|
| Colluders collect lots | The relay must be in the lot's window, and allowed by the restriction |
| Free storage | The relay audits the holders that the keepers name, and refuses a lot that has one |
| A revoked key, at a relay that has never heard of the delivery | The relay asks the record nodes, and takes nothing while they are silent |
| Reservations that never fill | 8 gifts for one sender's deliveries and 64 in all; one ends at a false piece, or after five minutes with no piece |
| Recipients learn of each other | Nothing goes on record. A second donor is told only that the relay is busy |

A recipient can't heal a stripe of which no lot is left, since the signed roots went with it. Putting each stripe's signature on record would cure that for 64 bytes a stripe, but a stripe loses all of its lots only when nearly all relays go. Nor can a recipient heal borrowed lots: it has keys that open the borrowed pieces, but not the key from which their nonces come.
The window's relays judge by themselves, so a donor who offers one lot to all 16 at once can make 16 true copies of it, at the cost of its own uplink.

## What the tests found

- **A receive could spin.** It took the listing of the version that it borrows from for a piece on its own disk, failed to read it, and tried again at once for as long as the row had too few other inputs. In fake time that never ended. A piece that can't be read back now counts as absent until the next search for holders.
- **A relay whose lots are all ruined refuses an audit,** so the census calls it silent. Leaving silent relays out kept a rerun from healing on a small network. They are now the last choice.
- **Waiting for room read the stripe again and again,** and each read counted as progress, so `--timeout` could never end it (found by reading the code). A stripe is now read only if one of its lots has somewhere to go.

## A second test

A model that wrote none of this tried it on real processes, once each, on a busy machine.

- **A recipient was told that no part of a correction was missing,** with exit 0, while a borrowed lot had no holder. Only a lost stripe had been an error. Now any missing borrowed lot exits with 1, and silent relays are waited for.
- **The time left counted the disk's speed:** "131 kB of 17 MB, 130 kB/s, 1s left". The check of a stripe no longer counts towards it.
- **Still open:** a census samples. With one row damaged in every copy of 30 lots, `heal` found nothing missing and exited with 0, though it did not call the delivery safe. After a download had met the damage, `heal` uploaded all 30.

These held: 40 lots of 22 MB over a line of 1 Mbit/s, in 186 s from a recipient and 216 s from the sender; a kill and a rerun from another home; two recipients at once, who both uploaded most lots; a sender and two recipients beside the keepers' rebuilds; a delivery and a whole network of f6dab36, where only the sender can heal and a recipient is told why; a removed deputy; and wrong files.

As second reader it found the changed tests as strict as before. `TestARerunSaysWhatToDoIfBorrowedLotsAreLostAfterTheHandoff` keeps every assertion, and its old loss of 10 lots is now rightly healed. The other changes follow the wording, or add the new call.
