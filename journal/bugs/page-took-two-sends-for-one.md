# The page took two sends of one folder for the same
- Rows: new
- Scripts: none
- Tests: TestASecondFormLosesNothingOfItsOwnOrOfTheFirst
- State: mended
- Cost: the row of a failed try stays in the list if the send that worked left out more

A model that tested the page in Chromium found the first two, and read the third. Each of those two ended with one row that said "Done", and files that were never sent.

| It showed as | Cause | Fix |
|---|---|---|
| A form that follows shortcuts was merged into a running send that keeps them | that choice does not tell rows apart, so that a refused one can be mended, and a running job never sees it | the form is refused while that send runs |
| A second send with other exclusions failed as in use, and lost its row when the first was done | both need one journal; and any row with the same paths and people counted as an earlier try | it waits in the queue; a row goes only if the send that is done took all of its files |
| An edit into the form of a running send left its upload with no row | the running job never sees what it is to take over | the form is refused while that send runs |
