# Exit codes, classes of errors and JSON fields were not as documented
- Rows: D6
- Scripts: none
- Tests: TestAWaitForADeliveryThatHasEndedExitsWith3, TestTheErrorOfAWatchIsOfOneClass, TestAGuestMayAskForTheCustodyOfAReleasedDelivery, TestWhatCommandsSayOfLocalFiles
- State: mended
- Cost: a script that took exit code 1 of `status --wait` for an end must take 3

Models that tested scripts' interfaces and the record found these.

| It showed as | Fix |
|---|---|
| `status --wait` exited 1 for a delivery that had ended | it exits 3 |
| `Watch` gave an error of two classes, and nil after an observer's timeout | only the outermost error is a public one; a timeout is returned |
| `extra` and a dry run lost bytes that are not UTF-8 | `extra_base64`, and `path_base64` in the dry run |
| Another network's proof was "no proof" | the error says what it is. It is not replaced, since that network may be gone |
| A guest's `custody` of a released delivery failed on the roster | the roster is not waited for then |
