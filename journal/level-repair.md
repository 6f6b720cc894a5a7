# Repair fills relays to a common level

The problem: three days of doubled churn, on a full network whose lines are half as fast as usual, [lost 3, 4 and no deliveries](shock-recovery.md#the-other-goals). A model did this work, and all figures are simulated.

HALF is `batonlab sim --history 30d --doubles-at 2h --for 74h --outages=false --relays 200 --deliveries 38 --largest 0 --tick 2m --link-scale 0.5 --coarse 32`. **Worst** is the most lots that a stripe lacked, and 17 is a loss.

## The cause

**Wrong guess:** that rebuilds took the lines. [Joint rebuilds](joint-rebuilds.md) were built first, and alone they still lost two deliveries. So we traced every two hours what each class of line carried, and what each repair waited for. This is seed 6241 with one keeper standing in, `--coarse 8` and joint rebuilds:

| Hour | Lots with no, one, two copies, of 19,800 | Repair, TB an hour; of that, rebuilds | Routine copies under way, and their mean age | Downlinks of the fastest relays in use |
|---|---|---|---|---|
| 4 | 16, 51, 2,871 | 11.2; 0.2 | 551, 4 minutes | 57% |
| 12 | 9, 28, 3,202 | 9.2; 0.9 | 1,437, 16 minutes | 38% |
| 18 | 98, 627, 7,810 | 6.8; 0.3 | 1,832, 51 minutes | 25% |
| 22 | 855, 2,879, 9,434 | 5.4; 0.2 | 1,708, 105 minutes | 18% |

Repair **fell** by half while the need rose, with the lines half idle and hardly a rebuild. It was a circle:

1. When the young relays of a window were busy, a routine copy went to an old one, beyond its usable capacity. That was only a cost in the pick, and a refusal excludes.
2. By hour 18 of a like run, 24 relays held over 14 hours of their uplinks. A holder must pass on a tenth of its lots each hour, so ten hours is all that it can do.
3. Copies from those holders waited for hours, in the queues of relays whose downlinks were idle. Those relays refused further orders as busy, which led back to 1.
4. When such a holder left, it took all those last copies with it.

So on this seed it was neither the order of repair, nor admission's sum, which the lines could carry.

## The rule

Among more than 64 volunteers, routine repair fills no relay beyond a **level**. That is its usable capacity at the shortest mean life, from 20 hours on, at which all relays together have 1.7 times the room that they use. A lot waits for a busy relay, or gets a stray copy. Second copies and rebuilds may still use any disk.

A fixed level of 20 hours would starve a calm network, which admission fills to 31 and more. Keepers don't know the measured life, but they see what relays hold. No volunteer weighs more than four median uplinks in that sum, so a few boasts can't lower the level. Where disks are the limit there is no level.

## What each change gains

Seed 6241, one keeper standing in, once each. Differences of a fifth in the last column may be chance.

| Run | Change | Lost | Worst | Lots that lost their last copy |
|---|---|---|---|---|
| `--for 74h` | Neither | 3 | 18 | 655 |
| `--for 40h` | Joint rebuilds alone | 2 | 17 | 545 |
| | A fixed level of 20 hours alone | 2 | 18 | 703 |
| | **Both** | 0 | 9 | 187 |
| | Both, with a level of 25 hours | 0 | 9 | 194 |
| | Both, with the level for second copies too | 0 | 10 | 238 |
| | Both, and a relay's queue leaves out copies that have waited two minutes | 0 | 8 | 139 |
| `--for 26h --coarse 16` | Joint rebuilds and that queue, with no level | 0 | 9 | 444 |
| | The same with eight times as many orders under way | 0 | 9 | 543 |
| | Joint rebuilds and the level | 0 | 4 | 142 |

The longer queue treats step 3 and leaves step 2. It also loosens the bound on what a hostile keeper can pile up at a relay, so it was not kept.

## What it costs a calm network

A window whose relays are busy or at the level sends the copy elsewhere, where it does not count and is made again. The calm run is `sim --history 30d --for 40h --outages=false --relays 200 --deliveries 38 --tick 2m --coarse 16 --seed 6351`, and the surge HALF for 32 hours on seed 6241. Both have eight keepers.

| Slack; wait before a stray | Calm: repair, and strays at the end | Surge: worst, and lots that lost their last copy |
|---|---|---|
| No level, no joint rebuilds | 306 TB, 745 | |
| 1.4; none | 331 TB, 2,908 | 10, 277 |
| 1.4; 30 minutes | 311 TB, 1,074 | 13, 324 |
| **1.7; none** | 315 TB, 1,545 | 11, 276 |
| 1.7; 30 minutes | 305 TB, 495 | 9, 311 |

The wait saves 3% of the traffic, but is one more rule, and leaves lots short for longer.

## A third cause: admission

**Wrong guess:** that those two changes were enough, since they were tuned on one seed. HALF then lost 0, 2 and 0 deliveries on seeds 6241 to 6243 with one keeper standing in, and 0 and 4 on seeds 6341 and 6342 with eight.

Seed 6342 showed no circle. Repair moved 10 to 12 TB an hour, and still fell behind for 38 hours. The lines carry about 19, and beside a crowd repair gets two thirds of that. The 102 TB that were promised needed 10.2 for their copies alone.

Admission plans a third of the uplinks for repair, and its margin for a surge comes from the disks. Where uplinks are the limit, that leaves doubled churn no room for rebuilds, or for a day on which chance takes the fast relays. So among more than 64 volunteers it now promises only what half of the uplinks can repair at doubled churn, less one standard deviation.

| Seed | Promised: before, now | Lost: before, now | Worst now |
|---|---|---|---|
| 6242, one keeper | 90, 79 TB | 2, 0 | 7 |
| 6342 | 102, 82 TB | 4, 0 | 12 |

Where uplinks alone are the limit, that admits up to a quarter less. The peak is limited by disks too, and all its 300 deliveries are still admitted on seeds 6361 to 6363 (`sim --history 30d --coarse 256 --for 2m --tick 2m --keepers 1 --outages=false`). The manual's table of volunteers is unchanged. The rule was not tried without the other two.

## The result

HALF with eight keepers, on seeds that no change was tuned on. Each run takes one to two minutes of CPU.

| Seed | 6371 | 6372 | 6373 | 6374 | 6375 | 6376 |
|---|---|---|---|---|---|---|
| Before: lost; worst | 0; 6 | **5**; 17 | 0; 2 | | | |
| Now: lost; worst | 0; 2 | 0; 9 | 0; 2 | 0; 4 | 0; 8 | 0; 2 |

## Testing

A second model tested this, and found that the level went by relays. One volunteer's 100 empty relays pulled it below what 3 or 70 other volunteers held, at 8 hours of their lines, which admission allows in a calm network. That volunteer takes only one copy of a lot, so in a unit test none of 70 lots found a further holder. Third copies, and so drains, would have waited for good. The level and its threshold now go by volunteers. The runs above were not repeated, and the fault was not shown on real processes.

The two changed tests of admission are as strict as before: they pin the lower limit from both sides. The manual's table of volunteers is still pinned by its test.

A third model read that fix and its new test, and found no fault. The test demands a holder for all 70 lots, beside 3, 70 and 300 other volunteers.

One lead is untried: where a sixth of the volunteers are fast and empty and the rest slow and full, some windows may have nobody under the level. Their lots would keep a stray as the third copy.

## With measured lines

The simulator now has each relay test its line [by the daemon's rule](measured-lines.md#a-router-that-shows-no-queue), in the worst case: no router shows a queue, so a relay overstates for its first hour. These runs are HALF with eight keepers on fresh seeds, and all but the first have `--overstated 2` in place of `--link-scale`. Cells are the deliveries lost, and the worst stripe.

| Relays declare | 6501 | 6502 | 6503 | 6504 | 6505 | 6506 | Promised at first |
|---|---|---|---|---|---|---|---|
| their true speed | 0; 2 | 0; 10 | 0; 5 | 0; 1 | 0; 3 | 0; 12 | 79 to 89 TB |
| twice that, and test | 0; 5 | **4**; 18 | 0; 4 | 0; 2 | 0; 3 | 0; 10 | 90 to 92 TB |
| the same, but a quarter never test (`--lying 0.25`) | 0; 7 | **5**; 19 | 0; 10 | | | | 102 to 119 TB |
| the same, and none tests (`--lying 1`) | 0; 10 | | | | | | 146 TB |

With `--keepers 1 --stand-in --seed 6371`, testing takes the loss from 5 deliveries to none, the worst stripe from 17 to 2, and the promise from 154 to 96 TB.

**Wrong guess:** that an hour was soon enough, from that one seed. Seed 6502 slides for 66 hours before its first loss. It promises 94 TB, where true speeds allow 88 and already leave a stripe short of 10 lots. So a test after ten minutes was tried, on these seeds and six fresh ones.

| Test after | Runs that lose, of 12 | Worst stripes, 6501 to 6506 | 6511 to 6516 | Promised at first, on 6502 |
|---|---|---|---|---|
| **an hour** | 1: 4 deliveries on 6502 | 5, 18, 4, 2, 3, 10 | 9, 9, 2, 15, 2, 2 | 92 TB |
| ten minutes | 1: 3 deliveries on 6502 | 2, 18, 8, 3, 3, 11 | 6, 9, 2, 11, 2, 1 | 89 TB |

**Wrong guess:** that the untested relays make the difference. With ten minutes the network promises nearly what true speeds allow, and 6502 still loses. That is no clear gain, so the hour stays. It suggests that truly declared lines bear this surge only narrowly too, though none of their runs lost. Less admission is the next thing to try, and was not tried.

## What is left

- **Lines that are believed to be twice as fast as they are** lose: 5 deliveries with `--link-scale 1 --overstated 2 --lying 1 --keepers 1 --stand-in --seed 6371`. Admission then promises 154 TB. Their copies need 15.4 TB an hour, of the 12.6 that repair gets beside a crowd, and two copies alone would need 10.3 before any rebuild. No node checks another's speed, so that is a limit if relays lie.
- Lots were 8 to 32 times too large in all these runs. That makes rebuilds slower than they are, and stripes fewer.
- Networks of 64 volunteers or fewer got neither the level nor the lower limit.
- The order of repair is unchanged. A relay still knows three precedences, and not how near each stripe is to loss.
