# A small correction kept all of a cancelled version on the relays
- Rows: B13 of the list at 9f0f77b
- Scripts: cancel-keeps-what-a-correction-cut, cancel-keeps-the-cut-part-of-a-lender, cancel-keeps-a-small-cut (open)
- Tests: TestAVersionThatIsMostlyCutIsDeletedAtItsCancel, TestACorrectionBorrowsOnlyIfItCutsATenthOrLess
- State: partly: a cut of up to a tenth of the lender, or 2 MiB, still stays
- Cost: a correction that cuts or changes more than a tenth of its base is uploaded whole

Found by a model that read the manual's caveats. A sender cut a secret of 200 MB from a film of 2 MB, and cancelled the first version. All of it stayed on the relays and in her quota.

A loan keeps the whole lender, and the send asked only how much borrowing saves. It now also asks how much of the lender it needs, and borrows only if that is half or more. It counts pieces once each, since many places of a new version may borrow the same piece.

We considered releasing by lot, and did not build it. A borrowed piece is protected by the parity of its whole stripe, so only whole stripes could go, and cut data that shares a stripe with kept data would stay. Relays and keepers would also have to learn of loans. So up to half of a lender can still be data that was cut. `cancel` says that it stays.

On a second look we found no fix in the sender alone, and built none. It could only borrow nothing once a file is cut, and cutting one scene would then cost the upload of the whole film.

## A tenth in place of a half

The send now borrows only if it drops at most a tenth of the lender's pieces. One changed place may spoil 2 MiB, so that much is allowed too, unless it is over half. Overwritten bytes count like cut ones, since a wrong file that is replaced by the right one stays just as well. A third version adds up the cuts of both.
A correction that changes a fifth now uploads five times as much, and one that only cuts a fifth uploads the rest in place of nearly nothing.

This moves the bound, and does not remove the cause. We weighed these ways to remove it, and built none:

| Way | Why not |
|---|---|
| Borrow nothing once a file is removed | A cut frame is a removed file, and is the correction whose savings the manual promises. A secret that is overwritten would still stay |
| Release the stripes that lend nothing | It frees a cut only where that covers a whole stripe, which a small cut seldom does |
| That, and borrow from no stripe with a cut | Each changed place would cost a stripe, where 2 MiB is promised |
| Have holders erase the cut pieces | A row's parity gives back up to six of its pieces. The parity would have to be made anew, which changes sealed roots, audits and repair on relays that upgrade late |

So with these formats a small cut can be cheap, or be deleted at the cancel, but not both. A sender chooses the second by cancelling first.

TestFewPiecesOfACorrectionWaitForTheirOtherPart changed 60 pieces, which was over a tenth. It now inserts as many, so that its correction still borrows.
