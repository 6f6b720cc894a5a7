# Tests apart, on eight cores

Three of the four submissions before bb3da490 failed CI by chance, each in a new place. A model's review traced about two fifths of that risk to what tests share: one disk, and one scheduling group. CI then also moved from 32 cores to 8.

## What the review measured, on a busy machine

| | Shared | Its own |
|---|---|---|
| 20 ms of work beside six busy sessions and six busy neighbours, on three cores | 236 to 292 ms | 51 to 52 ms |
| A sync of the file system | 15 to 1,458 ms | 1 ms at most |
| The worst sync of a small file | 351 ms | 8 ms |

## The choice

With `BATON_TEST_APART=1`, `scripts/isolated` gives each package and script an ext4 on a loop device in memory, and a session of its own. The quick run, the race run and the scripts all go through it. Four fault tests draw their victims from a fixed source. No test's limit or verdict changed.

| Option | Why not |
|---|---|
| The four parts in turn, as the review's prototype had it, and as CI did under 16 cores | The scripts and most long tests wait on timers. On a busy machine the scripts' own times added up to 12,357 s for 1,700 s of CPU, while the builds need 2,345 s of CPU with a cold cache. In turn, each leaves cores idle that the other could use |
| One long package at a time, as `scripts/test-long` chose for eight cores | The same. It now runs three |
| A loop file on the real disk | Its syncs would still meet in one journal |

Builds and the long tests that only compute run at the lowest priority, and tell their session so. The race run had that priority at first, and was then the last to end by far: its three programs have one thread each, and got a quarter of a core.

## What went wrong

- The first run shared eight cores with eight other jobs, at a load of up to 280. Two packages in fake time passed `go test`'s default of ten minutes: a test program is one session, and weighs as much as one of hundreds of nodes. The quick run now has 40 minutes in CI. All 409 scripts gave their expected verdict in that run, but for one open bug's, which ran out of time.
- That run took half of the machine for 50 minutes, and its long tests were stopped unfinished. On eight cores a full run beside other work tells little.

## Not done

The review also asks for a record node that always lags in that role's tests, for fault runs that go on until each fault has happened, and for a linter's rule against `sync.Once` around network calls. A slow disk has found two real bugs, and CI no longer has one: run `scripts/test-long` without the variable now and then.

## The first full run on eight cores

It took 62 minutes, with a warm build cache and some other work beside it. The quick tests took 795 s, the scripts 890 s and the race run 1,970 s, with all cores busy throughout. `TestPromisesHoldThroughGateways` failed: for about 25 s every query ran out of its 11 s. Two other packages had just started their networks, and the memory in use rose by 9 GB in 40 s. Under a lighter load it passed. That points to the machine and not to baton, but it is inferred: the run's history lay on its own disk, and went with it. A fault run needs five cores, so `scripts/test-long` now runs that package after the other networks have ended.
