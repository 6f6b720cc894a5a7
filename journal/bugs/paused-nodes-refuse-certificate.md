# A page test failed when paused record nodes refused its certificate
- Rows: T4
- Scripts: none
- Tests: TestResumeMakesTheCopiesOfASendThatWasNeverSafe
- State: mended
- Cost: none

It failed once in a run of the page's tests, and then in 1 of 10 on one overloaded core: the delivery stayed `uploading`.

The test paused two record nodes for about 30 s while a certificate waited, killed two holders, and expected the nodes to accept the certificate when they woke.
That is a race, by reading: a node that has heard from no relay for that long may rightly not count the dead ones. A first guess, that the kill came before the certificate was sent, was wrong: the row showed the vote.

The test now reaches the same state with no race. A copy of the home finishes the upload, so the certificate is on record and the page's home was never told.

`TestResumeSendsNothingThatWasDeliveredMeanwhile` failed once with 16 tests on two cores. It waited for "safe to go offline", which the row shows only until it has read that all have signed. It now waits for that.
