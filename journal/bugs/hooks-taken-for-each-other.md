# One hook was taken for another
- Rows: new, partly made by the mend of B11
- Scripts: none
- Tests: TestAnotherFunctionDoesNotTakeAWatchsEvents, TestProgramsOfOneNameInTwoFoldersAreEachTold, TestAWatchAccountsForEveryDelivery, TestEachProgramThatWaitsHearsAll
- State: mended
- Cost: a Go watch with a `Func` takes over no events from another folder, and only warns of them

A model that tested the hooks found both.

| It showed as | Cause | Fix |
|---|---|---|
| A Go watch got the waiting events of another folder's `Func`, which never heard them | the hooks' owner left the `Func` out | with a `Func`, the folder is part of the owner |
| `status --wait --exec ./x` exited 0 without running another folder's `./x` | the outbox was named for the program as typed | it is named for the absolute path |

Going by the function's name was not taken: a loop over folders makes closures that share one.
An outbox that an earlier version has named for the typed program is still used, so that nothing is told twice or left. For that delivery, two programs of that name are still one.
