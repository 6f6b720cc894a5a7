# One reading rebuilds all that a stripe lacks

The problem: a lot with no copy costs 80 lots of reading, and each was rebuilt by itself. After [a third of the relays vanish](shock-recovery.md), a stripe lacks four lots on average. Putting rebuilds off saved nothing, since each cost the same later. A model did this work, and the figures are simulated unless they say "real".

## The rule

Among more than 16 volunteers, a keeper that orders a rebuild gives the same relay every other lot of that stripe which has no copy, and none on its way. The relay reads each row once and makes all their pieces. So the nearer a stripe is to loss, the less each of its lots costs. No message changed. A relay of f6dab36 takes the orders that it has time for, and rebuilds one lot after another.

Three things had to change with it:

- **The relay is in the window of only one of those lots.** The others are strays there, from which the copies that count are made. Keepers used to order a rebuild again while only a stray was on its way. They now believe that for the usual period.
- **Keepers take their turns for such lots by stripe,** and no longer by lot. With turns by lot, a relay that stalled five lots led to two further readings, and now to one.
- **Most rebuilds began as copies whose last holder left,** on whichever relay had the order. A relay now gives such an order back once the roster has dropped all the lot's holders. A holder that is listed and serves nothing is still rebuilt around, since keepers may not see that. [An earlier trial](doubled-churn.md#what-failed) of giving orders back gained nothing, as there was no reading to join.

A relay needs 12 MiB more memory for the sums.

## What it gains

[The level](level-repair.md#what-each-change-gains) has the runs of doubled churn, which needs both changes. The rows below are HALF of that page, with the level and one keeper standing in, on seed 6241.

| Run | Variant | Worst | Lots that lost their last copy | Rebuilds' share of repair in the second half |
|---|---|---|---|---|
| `--for 32h --coarse 16` | **As built** | 5 | 170 | 10% |
| | Copies are not given back | 7 | 297 | 25% |
| | Keepers wait three times as long for a rebuild | 5 | 151 | 9% |
| `--for 40h`, a fixed level | As built | 9 | 187 | 19% |
| | That wait, and a rebuild only once four lots need it or eleven are gone | 10 | 339 | 31% |

The longer wait was dropped: its gain is within chance, and a staller would have it too.

Real, in fake time: 24 relays lost every copy of four lots of 21. In three runs of three, one relay rebuilt all four.

## Testing

A second model tested this on 70 real relays, with 100 MB in 50+9 and timers ten times as fast. Each case ran once. In each, all lots got three copies again, the rebuilt lots matched the first ones in the bytes that were compared, and every recipient got the file and signed.

| Fault | Lots with no copy | All had three copies after |
|---|---|---|
| 23 relays go for good, and one copy of most other lots is spoiled | 8; one relay rebuilt seven together | 29 s |
| 23 go, where half of the relays and one recipient run f6dab36 | 6, rebuilt by new and old relays | 44 s |
| The builder is killed as it begins, and the next one is frozen | 3 | 42 s |

A builder's full disk was not tried.

**One fault, shown by a unit test and mended.** In a stripe that was still being uploaded, keepers did not await a rebuild whose lots would be strays. Those lots stayed due, though none was ordered again, so the keeper would ask its fellows in round after round with no pause. It now awaits them in any stripe.

The test world's count of readings, where it had counted lots, is the right measure now. No test's expected count was changed.

A third model read the fix and its new test, and found no fault. The test also demands exactly one reading, so it can't pass with no rebuild.

## What is left

A lot that loses its last copy while a reading runs can't join it, and waits for the next. A relay runs its rebuilds by turns between keepers, whatever their urgency, where the simulator gives the urgent one the whole line.
