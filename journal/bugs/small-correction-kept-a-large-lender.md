# A small correction kept all of a cancelled version on the relays
- Rows: B13 of the list at 9f0f77b
- Scripts: cancel-keeps-what-a-correction-cut, correction-of-an-eighth-uploads-everything
- Tests: TestAVersionThatIsMostlyCutIsDeletedAtItsCancel, TestACancelledLenderStaysUntilItsBorrowerEnds
- State: the rest is a stated limit: a correction that needs half of its lender or more still keeps all of it
- Cost: a correction that cuts or changes more than half of its base is uploaded whole

Found by a model that read the manual's caveats. A sender cut a secret of 200 MB from a film of 2 MB, and cancelled the first version. All of it stayed on the relays and in her quota.

A loan keeps the whole lender, and the send asked only how much borrowing saves. It now also asks how much of the lender it needs, and borrows only if that is half or more. It counts pieces once each, since many places of a new version may borrow the same piece.

We considered releasing by lot, and did not build it. A borrowed piece is protected by the parity of its whole stripe, so only whole stripes could go, and cut data that shares a stripe with kept data would stay. Relays and keepers would also have to learn of loans. So up to half of a lender can still be data that was cut. `cancel` says that it stays.

On a second look we found no fix in the sender alone, and built none. It could only borrow nothing once a file is cut, and cutting one scene would then cost the upload of the whole film.

## A tenth in place of a half, which was undone

Commit 4e265e66 let a send borrow only if it dropped at most a tenth of the lender's pieces, or 2 MiB. The script then said "right", but a smaller cut still stayed.
A model that tested it rendered one reel of eight again. All eight were uploaded, and with a quota of 1.5 times the film the correction waited where it had been handed off. That broke the promise that a correction uploads only its changes, so we undid it.

It had moved the bound, and not removed the cause. We weighed these ways to remove it, and built none:

| Way | Why not |
|---|---|
| Borrow nothing once a file is removed | A cut frame is a removed file, and is the correction whose savings the manual promises. A secret that is overwritten would still stay |
| Release the stripes that lend nothing | It frees a cut only where that covers a whole stripe, which a small cut seldom does |
| That, and borrow from no stripe with a cut | Each changed place would cost a stripe, where 2 MiB is promised |
| Have holders erase the cut pieces | A row's parity gives back up to six of its pieces. The parity would have to be made anew, which changes sealed roots, audits and repair on relays that upgrade late |

So with these formats a small cut can be cheap, or be deleted at the cancel, but not both. A sender chooses the second by cancelling first.

That is now a stated limit. `cancel` says that the data stays, and how to delete it at once. A Go test follows that advice, in place of the script that expected the cut part to go.
