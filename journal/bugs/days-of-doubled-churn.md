# A full network lost deliveries if churn stayed doubled for two days
- Rows: A16
- Scripts: none; it shows only in the simulator
- Tests: TestWhatIsPromisedFitsOnRelaysThatLeaveThreeTimesAsSoon, TestTwoDaysOfDoubledChurnLoseNothingWhereDisksMatchLines
- State: partly: the run that showed it now loses nothing, but 100 unequal relays with lots 8 times too large can still lose one
- Cost: 200 relays of the simulated kinds admit a sixth less, and 2,000 still take the peak load. Where disks just match lines, over 16 volunteers admit up to 37% less, unless they give more disk

Listed by a model that read the journal, as a risk. Run for three days, it was a loss.

`batonlab sim --history 30d --doubles-at 2h --for 74h --outages=false --relays 200 --deliveries 38 --largest 0 --coarse 4 --tick 1m --seed 9201`

## The cause

Admission counted each relay for its disk D, or for what a third of its line moves in a mean life, R, whichever is less. But a relay starts empty. If stays are a third as long, relays hold R(1 - exp(-D/R)) on average. That equals the old figure where disk or line is much the smaller, and is only 63% of it where they match.
So the old rule left least margin for the most usual relays. When churn doubled, most lots fell to two copies, and rebuilds then took the lines.

Admission now also keeps within that average, less one standard deviation for the number of volunteers. Sixteen volunteers count in full, so a studio's few servers admit what they did.

| Run, once each | Promised at first | Lost | Most lots that a stripe lacked |
|---|---|---|---|
| Seed 9201, before | 200 TB | 6, the first in hour 48 | 8 |
| A trial without the standard deviation | 177 TB | none | 2 |
| **Seed 9201, now** | 164 TB | none | 1 |
| Seed 9203, now | 144 TB in hour 7 | none | 1 |
| The test's 70 equal relays for two days, before | 50 TB | 1 by hour 48 | 7 |
| The same with the rule | 33 TB in hour 26 | none | 1 |

Among 2,000 relays, seed 9201 still admits all 300 deliveries of the peak load.
A network that an earlier release filled keeps its old risk until deliveries end. TestADayOfDoubledChurnOnAFullNetworkLosesNothing now starts with that release's deliveries, so that it asks as much of repair as before.

## What failed

Admitting less only while repair is behind can't help. That brake exists, and the lost deliveries had been promised before churn rose.

We tried to make repair bear the old load, mostly among 100 relays with lots 16 times too large. That is quick, and much harder than the truth, since one rebuild takes hours. None of these stopped its losses:

- Keeping the last fortieth of each disk for rebuilds, so that full relays' idle lines do them. Most rebuilds are not placed by a keeper at all, but begin as copies whose holder leaves.
- That, with such copies given up; with no rebuild put off; with none on slow relays; and with four times as long for each.
- Letting routine copies use any free disk, which was worse, and giving keepers more tries.

## What is left

With `--relays 100 --deliveries 19 --coarse 8 --tick 2m --seed 1`, the rule still lost a delivery in hour 31.
In runs of that size, thousands of routine copies waited for over half an hour while half of the relays' downlinks were idle, so their sources must have been saturated.
Two trials helped on seed 2, and were not landed, for lack of time to run them at full size and under attack. By hour 25, 321 lots or more had lost their last copy without them.

| Trial | Lots that lost their last copy | Why not yet |
|---|---|---|
| A relay runs 256 repairs at once, not 16, so that waiting ones block no others | 210 | It needs more memory and connections. |
| No routine copy goes to a relay beyond its usable capacity, and a last copy only if it must | 117 | A steady network is admitted beyond that capacity. The half about last copies, tried alone, still lost a delivery. |

The simulator may also overstate this. It gives two deliveries 40 recipients each on a network of any size, and serves them before all routine repair, from each lot's oldest holder first.
