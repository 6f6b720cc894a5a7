# After a rerun with other patterns, a correction denied having any
- Rows: new; caused by a fix
- Scripts: rerun-makes-a-correction-forget-its-patterns
- Tests: TestExclusionsHoldForForksAndAfterARerun
- State: mended
- Cost: none

A model repeated a finished send with one more `--exclude`, which took the same files. The correction then exited 2, since "this home has not kept the patterns". It came with the inheriting of patterns.

The rerun stored the hash of its patterns, but only an upload stored the patterns. A rerun that changes them now stores them first.
