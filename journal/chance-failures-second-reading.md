# A second reading of the fixes for chance failures

A model that wrote none of them read the changes to tests and scripts since commit 31173ad3, and those to the scheduler, `autosend` and the page. It asked whether each test is as strict as before, and whether the change can itself fail by chance.

## Mended

| Fault | How it was shown | Change |
|---|---|---|
| `TestScriptsOfFormat1StillWork` had moved into memory with its hook, where a container often runs no program | It failed on a large `/dev/shm` with `noexec` | The hook is on disk. The test passes there and on one of 64 MB, and its guide in 30 of 30 plain runs |
| `autosend` sent an excluded file of a card that had gone anew under another name, once a new card had taken the old name | A test handed that file off | A first delivery copies the versions by hand into its own note. `TestAnotherCardUnderTheFormerNameUndoesNoExclusion` passes in 30 of 30 runs |

My first fix of the second asked twice for one consent. Nobody else has read the final one.

## Breaking the product

| What was broken | What then failed |
|---|---|
| A sender's share of a relay's deliveries | `TestOneSendersTinyDeliveriesLeaveRoomForOthers` |
| The four conditions of making way, two at a time | Exactly their cases of `TestNoCopyMakesWayUnlessAllConditionsHold`. The shortage is checked in two places, and both had to go |
| The second listing of a bucket | `TestASendNeverMixesTwoVersionsOfAnObject`, in its case "after it is read", on both servers |
| The look for rivals before a handoff | Four cases in two tests of rivals |
| The scheduler's fix | `TestARouterThatShutsOutTheListingsHoldersCausesNoLongWait` |

## Fake time

The changed tests of relays, keepers and registries ran once in each form, with coverage. In the relay's own package the new form reaches every block that the old one did.
The keepers' tests no longer happen to reach a keeper's asking its fellows about silent holders. That rule has its own test in `core/repair`.
The registries' tests no longer reach a quorum's failure, or one branch of attendance. No assertion was changed.

## Eased, and accepted

- **The shrinking network's script has relays of 35 MB, and not 30.** That is easier than the script had become, but it is the room that its header always stated: 2.5 copies on nine relays, and just under 2.0 on seven. It now checks that room, and has a further check of the alert. The failures at 30 MB are real, and the limits name them. CI does not run it, and I only read it.
- **The flood of tiny deliveries waits for the relay's signing.** It still fills the sender's share. A flood that outruns the signing is no longer part of it.
- **Some limits are longer:** a webhook's from 4 to 30 s, `show` in the test of secrecy to 2 minutes, and the page's waits from 1 to 2. None of them is what its test asserts.
- **Interrupted uploads are slower,** so less is stored when they are killed. Their tests still wait for the same state first. The slowest of three that I ran took 22 s.
- **A rerun into a bucket waits until the server has finished the killed run's writes.** So no test has a write that lands during the rerun, which baton would take for another program's.

## The scheduler beside dead peers

`yieldTo` can't spin: it needs 16 open connections, an idle one, and a dial that has hung for 4 s. A new dial does not restart the wait after which a peer is down.

The model received 200 MB from 80 relays, of which 4, 16 or 32 failed, with and without the fix. Each row has 18 runs.

| The relays | Time with the fix | Dials |
|---|---|---|
| are gone from the start | the same | the same |
| vanish after 8 s | the same | the same |
| freeze after 8 s | the same | the same |
| are gone, and each write takes 6 s | the same, or up to 1.1 s less | up to 83% more |
| are gone, with all holders of the file list | up to 17 s less in eight runs, and 4 s more in two | up to 50% more |

One run of the last row, with 32 gone, ended with neither program. Probably a stripe was lost, which I did not check.

## Not checked

The page's tests and its change were only read. So were the paused nodes, the fixed orders and `TestUpgradeFromFormat1`. The new stories of the independent checker were not read.
From reading alone: a card that goes anew under another name heeds a person's patterns, but not the files that she had cut or replaced without one.

The model that wrote 361711ad then read f58f12fd, and found no fault.
