# Tests that failed by chance

A model found, traced and mended these. Two earlier ones are at the end of [shapes](shapes.md).

## A drain right after a send

`TestASilentHolderAmongManyNewRelaysIsNoLoss` sends to one relay, adds a second, and drains the first within 60 s. That failed in 6 of 24 runs, and had passed CI by luck.

The suspects were the standbys' late turns, rank by column, and admission. It was none of them. A log of 16 drains showed the first order at 47 to 61 s, which is the range of one timer.
Since [calm keepers](calm-keepers.md#say-it-once), lots that a sender has just placed are announced after 45 to 60 s, in the hope that the roll call comes first. But a herald announces whether or not there is a roll call, and it sat out that wait all the same.
So for its first minute a small delivery was known only to the three keepers that got the roll call. Here the only one drained, and so kept nothing any more.

| Option | The drain takes | Verdict |
|---|---|---|
| As it was | 51 to 66 s | |
| End the wait when the roster shows other first keepers | not built | The roster shows a dead keeper only after a minute, and it is one more rule |
| **The roll call ends the wait** | 2.3 s in each of 24 runs | Chosen. No more lots are coming, so waiting saves no call |

A delivery costs the same calls as before, but sooner. A short storm no longer ends before they are made.
A unit test had demanded the herald's wait. It now demands that wait only where no roll call comes.

Every test that kills or drains relays right after a send had lost up to a minute of its margin in the same way, and has it back.

## Two tests of a relay's limit, on a stalled disk

Both failed once, in a run in which they took 57 and 111 s in place of one. The causes are from reading the code; the stall was not repeated.

- A relay calls it trouble when writing its traffic down takes over 3 s. That is right, but the test waited a real minute for a relay with no trouble.
- A resting relay that is told to drain saves the order, and then answers. Its rest ends at the first look that finds the saved order, and that cuts off the answer if the sync is slow. `baton relay drain` asks again, but the test made one bare call.

Neither harms a user. The seven tests of that file now run in fake time, which stands still while the disk works. Their assertions are the same, and each passed 40 of 40.

## Two seeded tests under format 3

Format 3 changes every id in the model, so each fixed seed became another draw.

**A recipient had a stretch of 0.989**, which no line allows. Format 2 gave 0.989 too, on two of eight seeds, and under 1 for 23 of those 24 recipients. The measure was wrong.
It left out the bytes of records that had only partly arrived, up to 16 KiB on each connection, and there were more of those at the window's start than at its end. With them, all 24 lie between 1.0024 and 1.0027.
So earlier figures of `rush` were too good by about 700 kB a recipient. That is 1% of this test's window, and 0.02% of half a minute at 1 Gbit/s.

**48 of 1,000 sound relays were called down** in a roll call, on the commit at which format 3 was built. That no longer happens, and the commit that ended it was not looked for.
Over 24 seeds of `send-scattered`, format 2 now calls 4 and 12 down on two seeds, and format 3 calls 11 down on one. The test allows 20.

The model now makes deliveries of the newest format.

## A placement that was never saved

`TestEveryPlacementOutlastsARestart` failed once on a busy disk, and in none of 100 repeats. The relay was at fault, in two ways.

- If a further placement came while the relay was writing the earlier ones, and left the one that it shows unchanged, the relay marked them all as saved.
- If the relay was stopped during a write, it did not write what had come meanwhile.

After a restart, a sender who names one lot in each placement was then charged for too few copies. No data was at risk.
The test accepted any two placements that covered its lots, so it noticed only when both were lost. It now wants exactly the ones given. With that it failed 24 of 41 runs before the fix, and none of 100 after.

## Two in new code

- `door.Conn` panicked under the conformance test's concurrent writers, since the first to finish took all their places out of the hall's queue. Each direction now has a lock.
- `TestAHeldCardIsAllowedOnThePage` looked at the page as soon as a dialog closed, though the list is fetched again after that. It now waits.

## Looking for the rest

A repeat finds a failure of 2% once in fifty runs. These cost less. Each was a few lines in a copy of the repository, and none is kept.

| Method | Runs | Found |
|---|---|---|
| Every random delay of keepers, announcers, followers and verdicts is drawn from the top eighth of its range, then from the bottom eighth, then from one or the other by its place in the code | 159 tests in fake time that involve relays, once each way, after the fix of the heralds | No failure |
| Every fifth sync stalls for up to 0.3 s | The tests of the relay, keeper, gateway, registry, follower, `autosend` and notifications, once | No failure |
| Log how much of its limit each `Eventually` and each command with a `--timeout` uses | The runs above, and a few of the whole suite | The next table |

Log commands too: the drain above failed on its `--timeout`, which no `Eventually` sees.

| Uses over half of its limit | Used | Why it stays |
|---|---|---|
| `TestScatteredDamageOnTheLastHolderIsRebuilt` | 3 to 8.5 of 14 minutes, in 19 runs | It goes in steps of a keeper's turn, and one more step would fit |
| `TestARelayTakesOnlyAGiftThatRepairCouldHaveMade` | 302 of 420 s | The same in every run |
| `TestAWatchKeepsTheDataBetweenItsTries` | 35 of 60 s | The same in every run |
| `TestANewNodeThatMissesTheStartOfItsEpochJoins` | 17 of 30 s | The same in every run |
| `TestRelaysHandOnWhatIsAboveALoweredCapacity` | 30 of 60 minutes | The same in every run |
| `TestAResumedAgainNamesTheAddedAndSettlesARevocation`, and `awaitUpload` in the tests of versions | 24 to 43 of 60 s | Each test varies by a few seconds |

A test that sleeps and then asserts shows no margin this way. Only the first method reaches it, and only for delays, not for unlucky placements.

## A second reading

Another model read these changes, and found no assertion weakened.

- The monthly limit's tests assert the same in fake time. The operator's calls still move 430 kB, so that test is not empty. Real sockets are left to `meter_linux_test.go` and the volunteers' end-to-end tests.
- The herald's test asked for the wait that was the bug. Its successor also asks that no keeper is told twice.
- A modelled line counts its unfinished records at both ends of a window, and no limit was changed.
- The report's rows are still matched to their ends, with the two new columns.
- The model now has format 3 only, so it no longer plays deliveries in the released format.

## A report to a keeper that has just restarted

`TestTheOnlyHolderIsNotSafeOnceItHasSentWrongBytes` failed once in eight repeats, in a run that had to compile the lab between its send and its lie. With a pause of 2 to 19 s there, it failed 7 times in 8.

The only relay restarts as a liar. After the pause it had saved that its keeper knew the delivery, and believed so until the roster showed its new boot. That keeper is the same process, and had forgotten everything. So it refused the recipient's report, and the verdict stayed `safe`.

My first idea was that the recipient should repeat its report. But this download ends in 2 s, before the roster changes. Now a starting relay strikes its own earlier boot from the keepers that know. The test, and a new one with the pause, passed 40 of 40.
A keeper that holds none of the delivery still takes no report until a holder sees its new boot. That loses a report only if most keepers restart at once, which also wipes the reports that they had.

## Repeating each test by itself

A full run shows about one failure, and takes 20 minutes. So each test of a network ran in a process of its own, the cheap ones more often: the next was the one with the least runs times the root of its CPU time.
That made over 11,000 runs of 1,300 tests, at a load of 100 to 230. It found the report above, the lost placement, the door's panic, the page's race and Firefox's hang.
Seeding the networks was considered instead. Keys, salts, jitter and the order of goroutines all feed a placement, so no seed would have fixed it.

## A second reading of the restarted keeper

Another model read that fix and its test, and ran neither. The fix can only cause more announcements: it strikes the relay's own boot from the keepers that know, and a relay with none left announces anew. No existing test changed.
The new test sleeps 3 s so that the relay saves its state. On a stalled machine it may so miss its trigger and pass, but it can't fail for that reason.

## A wait that crashed

`TestALargeRecordCrossesTheLinkAboutOnce` panicked in one of four full runs. It waits until every node has the handoff, which ends once a quorum has it. If the fifth node had nothing of the delivery yet, the wait read a field of no record.
It now goes on waiting, as most such waits already did, and so do four others of that form. No condition changed.
