# Repair keeps the spread over regions

A fresh upload survived the loss of any region. After a day of repair it did not. A model with the real placer found it: with half of 2,000 relays in one region, 6 TB had a stripe with 8 lots wholly in that region, and parity is 6.

The cause was a soft cost. A relay paid 1.5 for each holder in its region. An upload compares 64 relays, so some relay elsewhere always costs less. Repair compares eight, and a slow uplink costs up to 6.

## The yardstick

The model replaced each copy once, with no surplus and no busy relay. The simulator has both, so it got `--regions` and one more figure: the most lots of one stripe that the loss of one region would leave with no live honest copy, over 168 samples. More than 6 is a lost delivery. All figures here are simulated.

## What was tried

These runs have 500 relays and three deliveries of up to 2 TB, on seed 7001, for two or three days. "Returns" is `--shape 0.5 --returns 0.7`.

| Rule | 50/25/25% | The same, with returns | 50/50%, with returns |
|---|---|---|---|
| Before | 10 | 10 | not run |
| 1. The last copy leaves the others' region, if the window has room elsewhere | 4 | 7 | 9 |
| 1, and a cost for a region that has two copies counting absent holders | not run | 5 | 7 |
| 1, and 2. a lot that is left in one region gets one more copy | not run | 4 | 5 |

The guess that rule 1 would be enough, in twenty lines, was wrong. When leavers return, lots have four or five copies. The only copy outside can then leave, and no gap opens, so no pick is ever made. Drains and lowered capacities do the same. Remembering absent holders helps little, since keepers forget them after ten minutes and they return after hours.

## The rules

1. **The pick.** Leaving a lot in one region costs more than the second half of the window, and less than a relay that has failed an order. A relay elsewhere wins only while it has usable room. So a small region is never filled beyond what its uplinks can keep repaired. Uploads are unchanged: what a sender places counts for life, so a rare region must not win it.
2. **One more copy.** Keepers order it at the lowest priority, with places of its own, and only onto relays under 85% full. The lot is not `short`, and is no backlog. Three limits keep its cost down:
   - At least a quarter of the lot's window must be elsewhere. Where one region has 95% of the relays, most lots would otherwise get a fourth copy that nobody was promised, and the region's loss would still be fatal.
   - A lot that has only the sender's copies is left alone.
   - The order has a call of its own. A relay of f6dab36 would accept it as repair, find it needless, and charge the keeper's volunteer 4 MB of an allowance of 1 GB an hour. A thousand deliveries could use that up, and real repair would then be refused. An unknown call costs nothing.
3. **Trims.** A copy is not surplus if the k better copies are all in one other region. The best copy outside a region has only copies inside it before itself, so it stays even when all trim at once. A relay above a lowered capacity is exempt, and rule 2 covers it.

## The result

6 TB on 2,000 relays for a week, on seeds 8101 to 8103:

```sh
batonlab sim --deliveries 1 --biggest 6TB --hold 30d --tick 1m --keepers 1 --stand-in --outages=false --largest 0 --regions 0.5,0.25,0.25
```

| Regions | Before | Now | Copies made, against before | Stored by the small regions' relays, against the mean: before; now |
|---|---|---|---|---|
| 50/25/25% | 11, 13, 12 | 4, 4, 4 | +0.1% | 1.07 to 1.13; 1.10 to 1.17 |
| 50/50%, with returns | 13, 14, 11 | 5, 4, 5 | +2 to +4% | even |
| 95/5%, with returns (500 relays, seed 7001) | 66 | 63 | +4% | 1.9; 3.6 |

The 4 or 5 that remain are lots whose outside holder has just left. So the loss of a region with half of the relays loses nothing, but leaves little parity for other failures at the same moment.

A very small region pays most and gains nothing for large packages. Its relays can get at most a third of the copies of the lots in whose window they are, which is about five times their share.

## Collusion

A region comes from the invite. The tactic `roam` gives each colluder a region of its own, which is the best case for them. The rule gives them at most one copy of a lot, since the lot is then spread. They could already fetch every lot in whose window they are.

These are weeks of `sim collusion --keepers 1 --seeds 1 --tactics boast,hoard,creep,shirk,stall,withhold,roam`, with 1% of 2,000 volunteers against 6 TB. Cells are the most lots of a stripe with no honest copy.

| Honest regions | Before | Now |
|---|---|---|
| 50/25/25%, seeds 8401 and 8402 | 4, 3 | 4, 4 |
| One, seeds 8401 to 8403 | lost after 24 to 30 hours | the same, to the minute |

The second row was an older weakness, in the upload. It too prefers other regions, and what it places counts for life.

## What a claimed region can attract

A model tested this part and made the rule. With the real placer, 20 relays of 2,000 that each claim a region won this share of an upload's copies:

| Honest regions | 99% | 50/49% | 90/9% | 74/25% |
|---|---|---|---|---|
| Share of the copies | 30% | 18% | 19% | 18% |

So one honest region was only the worst case. With two, the colluders were the only third region, and took the last copy of half of the lots.

An upload now prefers a relay for its region only if at least a quarter of the relays with room are as well placed. Otherwise the next best regions cost the same. So a claim wins at most four times its share, and a property test holds each of those rows under 4%. A network of one region places exactly as before.

Two other rules were dropped on paper. A cap for each region fails, since twenty regions each get their cap. Ignoring small regions fails where half of the relays are in one region and the rest in many small ones.

The price is that an upload no longer avoids a region with over three quarters of the relays. Repair could not keep that spread anyway. A test shows that an upload outlasts any region up to that size.

| Week of collusion, one honest region | Before | Now |
|---|---|---|
| 6 TB | lost (seeds 8401 to 8403) | no loss; at most 4 and 5 lots (seeds 9101, 9102) |
| 200 GB, seeds 9111 to 9113 | lost after 28 to 32 hours | no loss; at most 2, 2, 2 lots |

## Left open

- A lot is looked at when its copies change. So a lot that an earlier release left in one region is mended when its keepers start, or at its next change.
- Keepers of f6dab36 order as before, and relays of f6dab36 trim as before.

## A reported holder got its lot two more copies

A holder that a recipient has reported counts as no copy, so its lots get one more. If it was a lot's only holder outside one region, the lot then also seemed to lie in one region, and got a fifth copy. That broke the promise that reports add at most one. `TestFalseReportsOfRefusalsCostOneCopyOfALot` showed it in 9 of 84 runs, since placement is random, and had passed in the first full run. A lot with a reported holder now gets no copy for its region until the report ends, and the test passed 120 of 120 runs.
