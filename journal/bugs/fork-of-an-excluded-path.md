# A send of several paths took along an excluded file's resource fork
- Rows: new
- Scripts: fork-of-an-excluded-path-is-sent
- Tests: TestExclusionsHoldForForksAndAfterARerun
- State: mended
- Cost: none

A model sent `reel/*` with `--exclude Font`, and `._Font` went along. Commit 9f0f77b has it too.

The paths of the command line have a loop of their own, which lacked the check that a folder's entries get. It now makes the same check.
