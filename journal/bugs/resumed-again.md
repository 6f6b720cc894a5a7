# A resumed --again settled nothing, and did not name the added
- Rows: new
- Scripts: resumed-again-settles-nothing
- Tests: TestAResumedAgainNamesTheAddedAndSettlesARevocation
- State: mended
- Cost: one more optional field in a send's journal

Two models found these while testing.

In a restored home, one `--again` settles a revocation. [An earlier fix](failed-again-settles.md) moved that to the handoff, but kept the names only in memory, and a resumed send does not look for revocations. The journal now has the names. We did not look again at the rerun, since that would also settle revocations that were made after the flag was given.

The same command with `--again` resumes its own unfinished upload, with whoever was added to it meanwhile. Someone who expected a new delivery was not told of them. The rerun now names them before it uploads. Starting anew was rejected: a script that repeats its command after a lost connection would leave two deliveries.
