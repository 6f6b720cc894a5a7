# The real roles in fake time, and CI in three parts

Models did this work and ran these tests. All times are from a machine of 32 cores that other work held at a load of 30 to 190, one run each unless a row says otherwise.

## The problem

About 700 tests and scripts ran real processes against the wall clock, and such tests had twice made CI refuse finished work.
Many ran the network's timers 60 times too fast, while disks and the deadlines of queries stayed real. A busy machine then looked like a fault, and baton rightly reacted to it.
CI took 24 minutes, ran every quick test twice, and passed though a quarter of the scripts gave no result.

## How a test gets fake time

`testing/synctest` advances its clock only while every goroutine waits, so all the roles must be in one process, with no real socket.

| Question | Options | Choice |
|---|---|---|
| How does the transport find the network in memory? | A field in each role's configuration touches every role. A value in the context alone sends a call that lost its context to a real address. A variable of the package alone can't tell who calls | The variable `transport.Sockets` routes by address, and the context names the caller. Hosts are in 240.0.0.0/4, which nothing routes |
| What runs in the test? | The roles' `Run` functions need no seam, but a second harness, and every test would be rewritten. baton's own commands need three seams | The commands. A test moves by being wrapped, and keeps its commands and assertions. The seams: a command can share a process, its home can come from its context, and `dev up` can leave its nodes to a runner |
| Where are the nodes' files? | On the disk, one test of admission took 127 s. In `/dev/shm` it took 81 s, run beside it | In memory where there is room. Fake time waits for each sync in turn |

A kill closes the command's connections before its context ends, so it says no farewell, but it still closes its files in order. A pause only silences it.
So one test of repair stays on real processes, and the crash tests and fault runs stay as they are.

## What made time stand still

A first trial ran 110 of 113 tests of the record nodes in fake time, and three outlasted its limit of 12 s. A rerun found these three:

| Test | Cause |
|---|---|
| `TestALargeRecordCrossesTheLinkAboutOnce` | A reader waited for the network inside `sync.OnceValue`. Other goroutines waited on its mutex, which synctest does not count as waiting. `wait.Mutex` mends that |
| `TestASplitEditEndsAndItsRerunsUseUpNothing`, `TestAnyNumberOfOpenClaimsIsHandedOver` | They only compute, for 25 s and 14 s |

Reading the code found four more hazards before they showed:

- The kernel's disk queue lasts as long as the process, so it is started outside any bubble. A wait for it then holds time still, which is what makes a slow disk harmless.
- The sender had one pool of buffers for the whole process, and a wake-up from one bubble to another is fatal. The pool now belongs to the send.
- A middle relay sleeps while it holds a caller's turn. That lock is a `wait.Mutex` too.
- A relay that finds out its own address would ask the machine's real router. The kit refuses to start one.

The semaphore for a recipient's holds is still one for the process. It could matter if tests that run side by side held more than eight deliveries at once.

## The wrong guess: a week in seconds

Fake time removes the waiting, but not the work. With true timers, a node costs about a second of one core for each hour.

| Test | Fake time | Real time |
|---|---|---|
| Six relays and one record node, idle | 6 hours | 29 s |
| `TestCustodyUnderChurn`: six relays, four record nodes, a fault each hour | 6 hours | 64 s |
| The same, through 56 departures and 168 other faults, with every lot back at three sound copies each hour | a week | 32 minutes, of which 27 are CPU |
| A wait for a withdrawn recipient, with timers 3,600 times too fast | 156 s, which stand for 6.5 days | 7 s |

The idle profile is flat: 21% in TLS handshakes, 14% in the collector, 7% in a relay's look at its disk, 6% in checking signatures. No one change would gain the factor of 100 that is missing.
CI therefore runs six hours, and the week is a flag. The four tests that wait for days keep their scripts' fast timers, in fake time.
Nor do the tests of repair cost little CPU: the 19 took 380 s of it. What fake time gains is a steady result.

To check that, the 41 tests of repair, releases, admission and regions that run in fake time were run on two busy cores, and frozen for 15 s after every 20 s, 13 times in all. All passed.
The order of goroutines and the keys still vary. One large offer was admitted after 70, 76 and 81 s in three runs.

Go 1.26's race detector crashed in all four packages that it was tried on, with "ThreadSanitizer: CHECK failed", as in Go's issue 78156. With `GOMAXPROCS=1` five tests ran, and it found nothing.

## Scripts that became Go tests

37 scripts did, and twelve of them had been too slow for CI. A hook that is a program keeps real processes, since the pipe for its output would hold time still.
Of those tests, eleven were also run against da7122e, which had most of their bugs. Eight failed, two had not ended when the run was stopped, and one passed, whose bug came later.
The tests in fake time can't run an old build, so they have not been seen to fail on their bugs.

## CI

| Change | Why |
|---|---|
| Each package of the long run has its own ports, mounts and process ids | Packages can't meet on a port, and the scripts no longer hold on to the tests' mounts |
| The builds, the tests and the scripts run side by side, on 16 cores or more | Most of the time of the last two is waiting. They took 348 s, 690 s and 460 s, with 1,060 s, 5,070 s and 1,120 s of CPU |
| The quick run notes each test that it skips or shortens, and the long run does only those | Running only the long tag would never run the README's command. Choosing by package would still repeat most tests |
| A script with no result gets three tries, and then fails the run | Of 253 scripts one gave none. It ran a Go test that had been renamed, and nobody would have noticed |
| Modelled goals of speed are a benchmark, on seven seeds or more | A change to a machine deals every seed anew. The same scenarios' promises and their goals for bytes stay in CI. All 45 scenarios pass the benchmark, and five of them miss on one seed of seven |

That run took 691 s. It is a lower bound: nine packages failed to link because the build cache was trimmed under it. Other changes had also deleted about a hundred scripts, so the gain is not all from these changes.
One test failed in it, because it waited for a state that passes: it asked a removed record node for advice, just before that node erased its key. It now asks a node that stays.

Taking the network from the tests nearly broke CI on a new machine, where a quick test has to fetch an earlier release's modules. `scripts/fetch-modules` now does that first.

## Flaky tests and their causes

| Test | How often it failed | Cause | Mend |
|---|---|---|---|
| `TestReceiveWaitsForHoldersThatAreAway` | 2 of 40 | A receive without the file list signed its progress only after 5 s, and the test's timeout was 5 s. Our first guess, a stalled disk, was wrong: in fake time it failed 160 times of 160. | A receive signs as soon as it waits for holders. It then passed 80 of 80. |
| `TestFalseReportsOfRefusalsCostOneCopyOfALot` | 4 of 25 on one core | It made the keepers disagree and still wanted a further copy of every lot, but a mender acts only on a majority. | It wants exact counts after a report on which all agree, and keeps the upper bound where they don't. A second model reviewed that. It passed 42 of 42. |
| `TestEachStepOnTheWayToANodeIsNamedWhenItFails` | once | The port of a closed server was given to another of the test's proxies. | `ct.ClosedPort` keeps the port taken. |
| `TestAReaderFindsTheQuickerWayAlsoWhenThatChanges` | often | A change to the reader left it no margin, and fake time does not fix the order of goroutines. | The reader tries single reads again sooner. The worst of 200 runs is 0.988, against a limit of 0.95. |

## Two tests that a quicker run broke

- `demo-hangup-leaves-nodes` slept for a second before its signal, and on an idle machine the whole demo now takes less. It now pauses the demo as soon as the network is up.
- `TestARecipientsRowsFollowTheRecordAndTheDisk` counted the saved files once, and found none just after it had seen one. We infer that the list was being drawn again. It now waits for the same count.

## Finding every lock that stops fake time

CI hung for ten minutes in `TestAnUploadLinksOwnerCannotKeepItsMakerFromCancelling`, on a commit that had just passed. Run alone, the test hung within 40 runs in each of 14 series, and within ten runs in ten of them.
Two record nodes lacked a record. The first call to notice read it inside a `sync.OnceValues`, and the second waited for that. Fake time stands still while a goroutine waits for a `sync.Mutex`, so the read never ended. With `wait.OnceValues` the test passed 200 runs of 200. Real programs were never affected.

We knew the rule, and had still missed this place, because the hang needs two goroutines to meet. There were three ways to find the others:

| Way | Verdict |
|---|---|
| Repeat every test | One full run costs about 10,000 CPU-seconds, and a rare meeting can hide for hundreds of runs. |
| Read every lock | We had done that. The network call was three functions below the `Once`. |
| Report each lock that is held while its goroutine waits, whether or not another goroutine wants it | Chosen. One run is enough for every path that the tests take. |

The report is a throwaway patch of about 30 lines to Go's own sources, applied with `go test -overlay`. `sync.Mutex` and `sync.RWMutex` count the locks that each goroutine holds. The bubble's `changegstatus` notes the count and the fake time when a goroutine blocks. The unlock then prints its callers, and whether fake time moved meanwhile.

The quick tests showed nothing new, so our guess that they cover the same paths as the long ones was wrong. In the long run, fake time moved under four more of baton's own locks. Three are a `sync.OnceValue` that only one goroutine calls. The fourth is the lock around a watch's `Seen` callback, which several goroutines take; it is now a `wait.Mutex`.
The other reports are locks that guard one direction of a connection, which has one reader and one writer, and locks that are held across disk work, which takes no fake time.
