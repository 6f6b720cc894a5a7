# Chance failures in the bugs' scripts and the unit tests

A model read the 298 scripts that CI runs, `.ci`, and most unit tests that use a clock, a socket or goroutines. It did not read the record node's tests. [chance-failures](chance-failures.md) has the earlier cases.

## A receive that stood still behind a small router

`router-stalls-receive` allows 20 s without progress, and about one draw in 30 used up to 15 s. The seeded scenario never showed that, since the model dials in order, and so the file list's holders always get through. Real dials race.

A log of the scheduler's state in 120 real receives had two in which the router shut those holders out. They stood still for 5 and 10 s. There were two causes.

- Having found the router, the scheduler had 22 idle connections and a limit of 14. It closed one at each plan, and with only the file list to fetch it planned once a second.
- A router counts as found only if the dials to two thirds as many peers hang as are connected. With fewer, nothing happened until a rebuild dialled more, after 10 s.

`TestARouterThatShutsOutTheListingsHoldersCausesNoLongWait` names the file list's holders last, behind routers of 16 to 32 connections.

| Option | Longest standstill, at 16 to 20 connections | At 22 and 24 | Verdict |
|---|---|---|---|
| As it was | 10.0 s | 15.3 s | |
| Close as many idle connections as the limit demands | 4.3 s | 15.3 s | Kept |
| Also close the idle ones when all work waits for a few dials, and dial beside those | 18.0 s | 18.0 s | The request for the hashes stays on the first dial, and the model never repeats a dropped SYN |
| **The same, but replace those dials** | 7.3 s | 6.0 s | Chosen. It sets no limit, so dead holders cost only a few handshakes |
| Take fewer hanging dials for a router | not built | | It would narrow a receive whenever some holders have died |

In 240 real receives afterwards, no standstill was over 5 s, though one receive had two. About the first 60 of them ran the third option. The engine's and the model's long tests pass, but `BenchmarkSpeedGoals` was not run.
Two scripts of sends behind a router and a proxy took 15 to 24 s with either program, in five runs each.

## Unit tests

| Test | Cause | How it was found | Change |
|---|---|---|---|
| `TestAKeeperReportsNoLossUntilItHasHeardEveryRelay` | A node came back after a second on a port that any other test could have taken | Reading | Seven tests of keepers run in fake time |
| The registry's long tests | A relay counted as down after one real second, and one test waited for a passing state | Reading | They run in fake time |
| `TestTheRosterCarriesWhatARelayWithholds` | It restarted a record node that may not have had the news | Reading | It waits for that node |
| `TestNoCopyMakesWayUnlessAllConditionsHold` | The liar asked for room before the rosters had it | A trial in fake time | The setup waits until it may ask |
| The same | After a slow setup, a relay lacked room for its second lot, probably since repair had given it another | 5 of 10 runs failed, side by side on a busy machine | All room is reserved first. 0 of 30 fail |
| `TestGarbageHasRoomBesideALargeHeap` | Freed memory counts against the limit until it is returned, and the test before it goes on setting the limit | It failed at its third repeat in one process, but in none of 300 processes | It returns that memory, and comes first |
| The destination's tests that stop at every step | They synced the whole file system 423 times, which took up to 6 s each | `strace` | Their reruns leave that call out, as their first runs did |

Two tests stay on the real clock. Making way took 80 s in fake time. And in fake time a call costs nothing, so the backlog's 20,000 announcements overtook the handshake with the last keeper.

## What found nothing

| Method | Result |
|---|---|
| 861 unit tests outside the engine, the roles, `remote` and `home`, each up to 300 times or 2 s of CPU in one process: 134,000 runs | Only the memory test above. The slowest tests got no whole run |
| 28 scripts whose verdicts hang on real time, once each at a load of about 200 | All gave their expected verdicts |
| `stopped-correction-loses-its-download`, 11 times | It fetches 52.0 to 53.5 MB of the 60 allowed |
| Seven scripts with few connections, six times each at a load of up to 400 | All right |
| Reading the scripts that name hours of the day, or that have symlinks | None depends on the hour. None syncs the shared disk for a symlink under a time limit |
| A sync and a sleep five times a second, at a load of 200 to 400 | A sync took up to 7.3 s, and a sleep ended up to 0.4 s late |

## What is left

- Several scripts call it a bug if a node is not up within 10 to 25 s, which usually takes one: `old-damage-blessed`, `root-run-node-fails-after-upgrade`, `root-run-relay-after-its-disk-dies`, `regions-step-resets-invite-key` and `late-v1-relay-lost-at-new-key`.
- The fault runs in `cmd/batonlab` demand that each kind of event happened, in real time. They cost up to 200 s of CPU, so nobody has a rate for them.

## Don't kill the tests of bad disks

The repeats killed each test at its limit. One of `baddisk` left a child with the FUSE server's descriptor, so its mount neither answered nor ended. `mount -o loop` looks at every loop device's file, and so hung on the whole machine for half an hour, in every namespace. Aborting that connection under `/sys/fs/fuse/connections` ended it.
