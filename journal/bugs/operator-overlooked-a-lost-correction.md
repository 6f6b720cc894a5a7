# The operator was not told of a correction whose borrowed data was lost
- Rows: new
- Scripts: network-status-overlooks-a-lost-correction
- Tests: TestTheOperatorCountsACorrectionWhoseBorrowedLotsAreLost
- State: mended
- Cost: a second sample in each pass for each correction that borrows

Found by a model that tested the operator's commands. `custody` called two versions lost, and `network status` counted one.

Record nodes judged only a delivery's own lots. They now also sample the lots that it borrows, by its own number of copies, as its sender does. Lost lots are still counted once, with the lender.

Giving the borrower its lender's verdict would have cost nothing, but is wrong if only a stripe that nobody borrows is lost.
