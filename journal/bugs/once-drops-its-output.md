# `watch --once` exited 0 though it could print no event
- Rows: new
- Scripts: none
- Tests: TestOnceDoesNotExitWith0IfItsEventsAreLost, TestOnceFailsIfItsEventsCannotBePrinted
- State: mended
- Cost: with `--once`, such a run exits 1 or 141, also if its hooks were told

A model that tested the watch found it. With standard output on a full disk, or closed, the files were received and signed for, and a script that reads the paths there missed them unawares.

**Cause.** Events are printed in the background, and nothing looked at the errors.

**Fix.** The first one is warned of, and `--once` fails with it, as other commands do. No later run prints those events: only hooks get theirs at least once.
