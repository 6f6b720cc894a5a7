# Chance failures in the end-to-end tests

A model read the tests of whole networks for what could fail by chance, and repeated those that it changed. The tests of the pages, hooks and studio were not among them. [Earlier failures](chance-failures.md) have their own file.
It read the helpers, all tests that were new or changed since f6dab36, and about two thirds of the older ones. The machine's load was 130 to 690 on 32 cores. No change to baton came of it.

## Found

| Cause | Evidence | Mend |
|---|---|---|
| **A stopped receive's write lands late.** The S3 server finishes it during the next run, which takes it for another program's | `TestNoReceiptIfAnotherProgramWrites` failed once. With one write held for 1.5 s it failed 3 of 3, and none of 3 after | The tests' proxy follows each request to its end, and a test waits for that after a stopped run |
| **A child holds a file that was just written.** Another test's fork has all descriptors until it starts its program. A send sees a writer, and waits in steps of a fake second | A small program with 30 forks a second: 65 of 2,441 files of 4 MB, for up to 11 ms, and 14 of 6,987 files of 1 kB. No test was seen to fail by it | `clustertest.AwaitClosed`, which the helpers that write files call |
| **A package with a symlink syncs its whole file system** | A receive of 100 kB took 148 s and was killed. `sync -f` then took 28 and 33 s, and the sync of one file 0.1 s | `clustertest.MemoryDir` for such receives in real time |
| **Only a slow `doctor` gives a hint**, and the test of old scripts wants every field that the old program printed | 1 of 10 runs | Both programs now also run where they must give one |
| A query that ran out of time ended a wait at once, and a `show` had only a query's 11 s | Once each, at loads over 400 | The wait goes on, and the `show` has the two minutes of its receive |
| **A killed test of a bad disk stopped every loop mount on the machine.** Its child had inherited `/dev/fuse`, so the device neither answered nor ended | Two mounts waited for 24 minutes. The child's stack and descriptors showed why | Children no longer inherit it |
| A pause takes hold only once the node is scheduled, and tests copied its folder at once | From reading | `clustertest.HoldStill` |
| Fourteen loops over a map had cases that share a network or a home | From a search of all such loops. None was seen to fail | `clustertest.InOrder` |
| The S3 servers took their ports from the range of `baton dev`, seconds before they opened them | From reading | They have a range of their own |

The second needs a neighbour, so repeating a test alone can't show it.

The late write can meet a user too, who reruns a receive within moments. baton then leaves the object alone and says to run again, which works. It can't tell that write from a stranger's.

## What failed

For the inherited files, my first mend was to wait until every start of a process under way had returned. That left a third of the cases, probably since Linux lets go of a closed file only as the child returns from the call. Holding Go's fork lock during each write would make a slow disk hold up other tests' commands. Asking whether the file still has a writer is exact.

## Suspects that were cleared

| Suspect | Method | Result |
|---|---|---|
| With 21 lots in place of 70, a relay that a test needs holds none | Read the picks | An upload fills the least loaded relay first, so few relays all get lots |
| The lone standby of `TestSevenLyingKeepersOnlyDelayRepair` samples at random | 24 runs | All passed. The first 22 took 24 to 29 s of 120 |
| The stored networks of f6dab36 were hours old, and might fail with age | The clock moved by -24, 30, 80, 1,000 and 20,000 hours | All passed |
| A deputy's removal and her appointment fall in one second | Read both clocks | Only the appointment is rounded, and downwards |
| Summaries race with tests that count sampled holders | Read | Only networks of over 24 relays use them |
| A late `record approve` fails once the epoch has begun | Read | It succeeds |

## Left as it is

- Many tests in real time give a query its usual 11 s. A disk that stalls for longer fails them, since a record node shows only what it has synced.
- Linux shares the cores out by session. Each node has its own, but all test programs share one, and with it their fronts and proxies.
- `TestLyingHolders/trickle` uses half of its two minutes.
