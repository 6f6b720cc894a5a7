# A large receive into a bucket could not resume, and an update's copies never ended
- Rows: D2 of the list at bb3da490
- Scripts: slow-copies-never-finish
- Tests: TestNotesAreReadAtAnySize, TestACopyThatRunsOutOfTimeGetsLonger
- State: mended
- Cost: two copies of 1 GiB go at once, in place of 128. A server that hangs in a copy holds `--timeout` off for ten minutes, once

A model stopped a receive of 1.2 million files, whose notes had passed 64 MiB. Another let a server make one copy a second, and baton hung up on all 70 after a minute, again and again.

**Causes.** The notes were read whole, with a bound that their writer lacked. And all copies went at once, on connections that took a minute of silence for a failure.

**Fix.** Notes are read line by line. The test has a file of over 64 MiB; the run with 1.2 million files was not repeated. Copies have connections of their own, a bound on the bytes under way, and a time that doubles.

**Not taken.** The prototype made two copies at a time. At 60 ms each, 100,000 cut frames would then take 50 minutes in place of 47 s (reasoned).
