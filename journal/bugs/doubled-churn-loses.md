# In simulation, doubled churn on a full network lost deliveries
- Rows: K6
- Scripts: none; doubled-churn-loses became the first of these tests
- Tests: `TestADayOfDoubledChurnOnAFullNetworkLosesNothing`, `TestLastCopiesOvertakeRoutineRepairOnAFullLink`, `TestTheReachableRelaysUplinksBoundTheLimit`
- State: mended; where many relays are outbound-only, by admitting less
- Cost: while a relay fetches a last copy, its repair uses at most 90% of its declared link. With half of the relays outbound-only, about 15% less is admitted

[Another page](../doubled-churn.md) has the cause and the cure. This one has the two earlier attempts, which failed. All its runs had one working keeper.

Earlier pages called this a close call, and put it down to coarse lots. A model ran it again at commit 0cd4c06, one seed each, and it is worse than they say.

| After `batonlab sim --history 30d --doubles-at 2h --for 26h --seed 1002 --outages=false` | Load after the doubling, of what the relays can bear | Lost | Worst stripe |
|---|---|---|---|
| `--deliveries 380 --coarse 16 --tick 4m` | 133% | 86, from hour 18; the same at da7122e | 8 |
| `--deliveries 380 --coarse 4 --tick 1m` | 133% | 0 | 3 |
| `--relays 200 --deliveries 38 --largest 0 --coarse 4 --tick 1m` | about 150% | 8 | 7 |
| the same with `--stand-in` | | 9 | 8 |
| the same with true lots, `--coarse 1 --tick 20s` | about 150% | 6, from hour 20 | 7 |
| the same with `--deliveries 20 --coarse 4 --tick 1m` | 104% | 0 | 3 |
| 38 deliveries, `--coarse 4 --tick 1m`, and no doubling | 89% | 0 | 1 |

So true lots do not prevent it among 200 relays. Repair falls behind for hours, lots lose their last copy, and each of those costs 64 times as much to make again.

**The first attempt.** Keepers wait for a rebuild no longer than for a copy, so the guess was that they order it several times over. With four times the patience the first row lost 83, and the third 9. It was dropped, since it also lets a staller hold a rebuild up for longer.

**The second attempt** began with a count, every two hours of the third row, of what each lot with one holder was waiting for.
Repair is ordered by danger, and admission added nothing to the load from hour 8 to hour 17, as far as the log shows. Recipients took 5 of the 36 Gbit/s that moved. But the room is on the newest relays and the slow ones, whose downlinks ran at 70 to 95%, while the fast ones' ran at under half.
So a third or more of the lots fall to two copies. A run of departures then leaves thousands with one, their orders wait in the menders' queues, and rebuilds come to take 43% of all repair.

These changes to the product's rules were run alone and together, on that row's one seed. Unchanged, it loses 8.

| | Change | Lost |
|---|---|---|
| A | A last copy stays urgent though a routine copy is on its way | 9 |
| B | Rebuilds go to relays that are nearly full, whose downlinks are idle | 7 |
| D, E | A mender counts only urgent orders as ahead of an urgent one; and starts those at once | 6 |
| A, D, E, F | and keepers give any number of urgent orders | 10 |
| G; with E | A mender with a full link counts every keeper's queue | 6; 6 |
| P; with G, E | Keepers have four times as many orders under way | 9; 7 |
| P, B, R; with A, D | and copies leave a hundredth of each disk to rebuilds | 8; 12 |
| P, B, R, L | and no rebuild is put off | 9 |
| P, B, R, G, E, V | and a mender that was late is not avoided | 9 |

None comes near zero, and one seed can't tell 6 from 8, so none was kept. Not tried: rebuilding all of a stripe's missing lots from one reading, and moving lots off full, fast relays.

**What we concluded then, wrongly.** To bear a doubling with no warning, the network would have to admit about 30% less at all times. It now bears one with the same admission.

**Long attacks.** `blockade --coarse 32 --tick 4m` lost 50 deliveries in its week, and none without the attackers. At that size a staller is believed for over four hours, and with true lots for 13 minutes. Earlier runs at `--coarse 8` lost none; they were not repeated.
With `--relays 200 --deliveries 30 --colluders 2 --largest 0`, lots 32, 8 and 2 times too large all lost nothing, and no stripe lacked more than 2 lots. No run has had true lots among 2,000 relays.
