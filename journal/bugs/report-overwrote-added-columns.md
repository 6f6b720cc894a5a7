# `report` overwrote a table to which the user had added a column
- Rows: none (found after bb3da490)
- Scripts: none
- Tests: TestATableThatAUserHasAddedToIsNoLongerAReport
- State: mended
- Cost: none

A model found it as a tester. A coordinator adds a column `notes` at the right of `reel.csv`. The next day's `report` exited 0, and the column was gone.

**Cause.** Only the start of the header was compared, so that tables of earlier releases would pass.

**Fix.** A table is baton's only if all its columns are, each row has as many cells, and all rows are of one delivery.

**Left.** Text that is typed over one of baton's own cells is not noticed. That would take a checksum in the table, which programs read.
