# A correction with all its copies was short
- Rows: C5 of the list at 9f0f77b
- Scripts: correction-with-all-copies-is-short
- Tests: TestBorrowedLotsNeedOnlyTheCopiesThatTheBorrowerAsksFor
- State: mended
- Cost: none

Found by a model that tested corrections. The first version had four copies and the second asked for three. With three relays left, the second was "short: a part of it has 3 of its 3 copies", and its rerun waited without end.

Borrowed lots were counted and refilled by the lender's number of copies. They now go by the borrower's.

Putting that number into the lender's terms would have been wrong. A volunteer's share of a stripe is computed from it, so copies that were rightly placed could have stopped counting. The census keeps the lender's share.
