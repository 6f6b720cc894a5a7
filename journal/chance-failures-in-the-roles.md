# Chance failures in the tests of the roles

A model read every test of `internal/role`, `internal/remote`, `internal/home` and the root package, and then disturbed many of them.
This follows [tests that failed by chance](chance-failures.md). Two of the causes were in baton itself.

## A relay signed for one lot in each sync

`TestOneSendersTinyDeliveriesLeaveRoomForOthers` failed in 2 of 2 runs on a busy disk. It floods a relay with 8,192 deliveries, and then another sender's lot was not signed for within a minute.

With 0.6 s added to each sync of the list of signed lots, it failed in the same way: 3,284 lots were stored, and 3,136 of them still waited to be signed for.
So the relay had signed for 148 lots in about as many syncs, though its 32 signers are meant to share them.

They shared only the first. A signer whose entry another had saved still took its turn, found the entry of whoever had come since, and synced for that one. So each lot waited for up to 32 syncs.
The test of that sharing sent one burst, in which nobody comes later.

| Option | Result | Verdict |
|---|---|---|
| Run the test in fake time | Each sync serves eight lots at most. Stopped after 2.5 minutes on the busy disk | It hides the fault, and is slow |
| Put the relay's folder in memory | Not built | It hides the fault |
| **A signer returns if a write that began after its call has succeeded** | A lot waits for three syncs at most | Chosen |
| **The test lets at most 256 lots wait to be signed for** | With both changes and the slow sync it passes, and stores 5,376 | Chosen too. A put ends before the signing, so any disk can be too slow for the flood |

`TestASteadyStreamOfSigningsSharesSyncsToo` fails without the first change. The flood then passed 10 of 10 with its folders in memory.

## A drain whose end was missed

A drained relay stays for one second, and `relay drain` asks four times a second. If the command was held up for that long, it said that the relay was not running, and advised starting it.
`TestADrainWaitsForADamagedLot` failed so in 2 of 3 runs with its process frozen now and then.

A longer stay would only make that rarer. The relay already leaves a note of the drain's end, which the command read only at its start. Now it also reads the note when a call fails.
`TestAnOperatorWhoseMachineStallsStillHearsThatTheDrainHasEnded` fails without that.

Another model read both fixes, and found them sound.

## Tests that raced a limit of seconds

These now run in fake time, with the same limits and assertions. Each passed 30 of 30.

| Tests | The limit | Seen to fail |
|---|---|---|
| `TestAUsersQuestionFindsDamageInAnyRow` | A spot check ends after 1 s | When frozen |
| `TestALostLotIsRebuiltAndBadParityIsFinal`, `TestARebuildStopsWhenAHolderReturns` | Probably the 4 s after which a repair gives up on its sources; no keeper orders it again | When frozen |
| `TestAStoreThatIsSwappedForAnEmptyFolder` | The next probe comes after ten times as long as the last took | With slow syncs |
| The other tests of drains, `TestDamagedLotsHealEachOther` | Keepers begin to repair after 8 s | No |
| `TestAMendCopiesOnlyWhatIsShort`, `TestNoSpareCopyIsMadeUnlessAHolderDrains`, the tests of regions and of joint rebuilds | A holder that is silent for 3 s is no copy | No |
| `TestEachPieceReachesEachHolderAboutOnce` | A late piece may be fetched twice. It allows 1.25 lots, and takes 1.01 in fake time | No |
| `TestAStoreOverwritesNoFileThatMayHaveMore` | The store looks at its file every 4 s | No |

The tests of placements stay on the real clock. They look for races with a write, and fake time stands still during one.

## Methods

Each was a few lines in an overlay of the build, or a script. None is kept.

| Method | Runs | Found |
|---|---|---|
| Stop the process for 2 to 4 s, about twice in each second that it runs | Most of the relay's tests, three times | Four tests above |
| The same, for up to 1.2 s | The quorum client's tests, four times | Nothing |
| Each sync takes up to 1.5 s | 24 of the relay's tests on the real clock, two to five times | The swapped store |
| One in 25 reads and writes of the network in memory holds its thread for up to 4 ms. That reorders what happens at one moment of fake time | The record node's tests once, but for three costly ones; the gateway's networks 8 times, the follower's 10, the census 20 | Nothing |
| Log how much of its bound on bytes a read of a record uses | Three tests, 15 times | 19% to 80%, the same in each run |
| Plain repeats | Most cheap packages 20 to 300 times; the webhook's dead connection 3,000 times; the search of removals 4 times | Nothing |

## Suspects that were cleared

- The tree of editions depends on serials and a draw that the test fixes, so fresh keys don't change how many relays are at its top.
- The relay's rig draws its keys and ids from a fixed seed, so ranking by column is the same in each run.
- No loop over a map has cases whose order matters.
- Inherited events are ordered by their place in the log, not by the clock.

## Still open

- The relay's tests on the real clock wait a minute for each step. A disk that stalls for longer fails them.
- A read of a record asks again for a share that is 2 s late. A freeze at that moment could break the first read's bound.
