# Widening a correction left its borrowed data restricted
- Rows: A6 of the list at 9f0f77b
- Scripts: widen-leaves-borrowed-data-behind
- Tests: TestAWidenedCorrectionOutlastsTheRelaysOfItsEndedLender, TestLiveVersionsThatShareDataAreWidenedOnlyTogether
- State: mended
- Cost: `widen` takes several deliveries, and refuses one of two live versions that share data. Record nodes of 9f0f77b refuse to widen an ended lender, and the command then says so. A few more reads for each `widen`

Found by a model that tested corrections under churn. `widen` exited 0, the three allowed relays died one by one, and the correction was lost beside three idle relays.

Relays place a lot by the terms of the delivery that it belongs to, and `widen` amended only the borrower. Once the lender had ended, no node would vote to amend it.

Now the versions that share data are widened together, borrowers first, so that a stop in between never leaves data wider than a version allows. An ended lender is widened unasked, and nodes vote for that. A repeated `widen` finishes the job, also for a correction that 9f0f77b widened.

The first plan was only to refuse while the earlier version is live. That left no way at all: each of two live versions would have told the user to widen the other first. Widening the borrower and then failing would have needed no new syntax, but a refused command must change nothing. So the refusal shows a command that names both.
