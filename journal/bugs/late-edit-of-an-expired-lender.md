# A late edit of an expired lender exited 0
- Rows: C9 of the list at 9f0f77b
- Scripts: late-edit-of-an-expired-lender-exits-0
- Tests: TestNoPromiseToALendersRecipientsExpires
- State: mended
- Cost: none

Found by a model that followed up leads. An `expire` slept between its votes and its write until the votes had lapsed and the delivery had expired. It exited 0, and the delivery stayed expired.

A node answered "late" only after a vote to release, and a lender ends by expiries instead. A node now also notes the promises that it learns of after its expiry. Loans and widenings are not late, since they serve the borrowers.

The model of releases had missed this, because its nodes never signed an expiry. They do now, and the model finds the bug in the old rule. At first it also took an expiry after a loan for a broken promise, though that deletes nothing.

Reading the record again after the write would have been no fix: a term of one second may rightly have ended by then, and a read may not show a quorum's expiries yet.
