# A quick run and a long one, on a machine that is not swamped

## The problem

`go test ./...` took 26 minutes on two cores. On 32 it took four, at a load of 200 to 700, because `go test` starts one
package for each core and each package started up to 80 nodes. Tests then failed now and then, and the last hundred lines of
the output were the nodes' INFO logs.

## The split

| Option | Why not |
|---|---|
| `-short` | the plain command would be the slow one |
| a build tag on each long test's file | those files would not compile or be linted in the usual run, and quick and long tests share files |
| **a tagged constant behind `internal/lab/kit/long`** | chosen |

A test on real processes is long unless it says otherwise, so a new one can't slow the quick run unasked. A test that is picked
with `-run` runs in full: otherwise it would print `ok` without having run. The long run has every test with its old seeds and sizes.

The quick run keeps, on real processes: the demo, three stories, damaged copies, the search for secrets, a forged receipt and a
wrong key, overload, a resumed send, the stored network and repair. Linking the test programs alone takes 85 s of
CPU. Each package also linked `baton`, at 4 s; `go run -exec cp` takes that from the build cache in 0.4 s.

At commit 49ca186, `taskset -c 30,31 go test ./...` took 206 s with no cached results, and 362 s with an empty build cache too: one run each, on a
32-core machine that other work held at a load of 80. A few more tests have left the quick run since.

`scripts/test-long` first runs the packages that only compute, all at once, and then the others, one for each eight cores.
A lock on nodes that holds across packages was not built: a package that waits for it spends its own time limit.

## When the quick run outgrew five minutes

At d004e836 its test programs took 417 s of CPU. The tests of whole networks that had just replaced scripts added nothing, since those are long unless they say otherwise.

| What moved to the long run | CPU before | CPU after |
|---|---|---|
| The upgrade from format 1, which builds an old release | 72 s | skipped |
| The record nodes' tests in fake time that took over 1.5 s each | 114 s for the package | 67 s |
| Seven tests in six other packages | about 30 s | skipped |

Making the record nodes' tests cheaper was dropped after a profile. It is flat: TLS handshakes take a quarter, and checks of signatures a sixth.

At 6c2b5c27 the test programs took 240 s of CPU. With linking and vetting, `go test -count 1 ./...` took 381 s of CPU and 257 s in all.
That is one run with `GOMAXPROCS=2` and a warm build cache, not pinned to two cores. The machine's load differed between the two runs, which may explain some of the gain. An empty build cache was not measured.

## Why tests failed on a busy machine

The guess was deadlines that are too short. The causes that were found are others, and no limit was changed.

| Cause | How it showed | Mend |
|---|---|---|
| Linux shares the cores out by session (autogroup). Each node of `dev up` has one, but all clients and restarted nodes shared their test's | on two busy cores, restarted relays were silent for seconds while the other nodes ran | the harness starts a session for each command |
| A refused offer's yield overtook the offer at the slower record nodes, which then held room for nobody | the overload test handed off 3 or 4 sends where 5 fit, in 4 of 12 runs | a fault of the product: the yield now follows each node's answer; 0 of 12 |
| A free port was picked and closed before its node listened | with 200 such ports, 49 of 2,000 other listeners got one | a closed connection lingers on the port; 0 of 2,000 |
| A test read the clock after the transfer that it timed had begun | 1 of 15 runs on starved cores | it reads it first |

The test programs themselves still share a session, since one of their own would put them out of reach of Ctrl-C.

The tests of the parity that relays build still need a sender whose `--limit` is what slows it. On a starved machine it may
upload the parity itself. That is the likely cause of one failure of `TestLyingBuilders`, before commands had sessions.
