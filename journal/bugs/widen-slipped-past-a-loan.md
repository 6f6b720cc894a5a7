# A widening slipped past a correction that was starting
- Rows: B8 of the list at 9f0f77b
- Scripts: widen-slips-past-a-starting-correction
- Tests: TestACorrectionBorrowsNothingThatWasWidenedWhileItBegan, TestRecordNodesRefuseToWidenALenderBeyondItsBorrower
- State: mended
- Cost: two more reads of the record in each run of a restricted correction

Found by a model that followed up leads. The first version was widened while its correction still read its files. Repair then moved the correction's data out of its regions.

The send compared the two filters once, before its read, and `widen` saw only loans that were on record.

The send now looks again once its loan is on record, and also counts widenings that only have votes so far. If the lender is wider, it uploads everything. That alone mended the script, but left a race: `widen` looks, the send borrows and looks, and then `widen` writes. A widening can't be taken back, so it can't write first and look afterwards. So a record node refuses to widen a lender beyond a live borrower, in the same commit as its vote. Two quorums share an honest node, and that node has seen one of the two first.

Record nodes of 9f0f77b keep that short race.
