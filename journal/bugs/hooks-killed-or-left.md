# Hooks were killed at work, or outlived their watch
- Rows: C9, D5
- Scripts: none
- Tests: TestAnObserversTimeoutSparesAWatchsProgramAtWork, TestATimeoutDoesNotKillAHookAtWork, TestAHooksWorkEndsWithItsWatch, TestWhatAHookLeavesRunningOutlivesTheWatch, TestAHookThatPrintsWorksThoughNobodyReadsStandardError, TestASpooledCommandWaitsForNoReader, TestAnObserversTimeoutSparesAWatchsHookAtWork
- State: mended
- Cost: a hook can't read from the terminal, and one that hangs is not ended by `--timeout`; where standard error is a pipe, each call has one more shell, or on Windows a temporary file, in which the output of work that is left running stays unread

Models that tested hooks found these.

- `--timeout` killed a hook that worked for longer, at every run. The clock now stops while a program or a function runs. A webhook that is slow still counts as away.
  A model found that this missed an `Observer`'s timeout around a watch in Go, whose hooks have a clock of their own. Their time is now excused there too, except during a try: one clock for both would let a slow hook keep a stalled delivery ahead of the rest.
- A stop killed only the hook's shell, so its copy ran on beside the next run's. A hook is now a process group, which gets SIGTERM and after 5 s SIGKILL.
  It inherits a lock on its event's file, so after a kill of baton the next run waits for it.
- A hook wrote straight to baton's standard error, and died when that was closed. It now gets no output if the reader has gone.
  A first fix gave it a pipe that baton read. A model that tested it found that work which a hook had left running then died with baton.
- Giving it the real standard error again brought back what commit da7122e had: a stalled reader blocked a hook that prints.
  Where standard error is a pipe or a socket, the hook now has baton's pipe, and baton drops what it can't pass on within a second.
  A shell stands by, and reads that pipe from the moment that baton ends or is killed, so work that was left running goes on, with its output.
- Windows has no such shell, so there a hook kept the real standard error, and waited for its reader. Baton's pipe would have failed the writes of work that outlives baton.
  The hook now writes to a temporary file, which baton passes on. That code is the same on every system and is tested on Linux; it has not run on Windows.
