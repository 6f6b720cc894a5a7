# A full network lost deliveries if churn stayed doubled for two days
- Rows: A16
- Scripts: crowd-leaves-repair-a-third, wrong-uplink-starves-repair
- Tests: TestWhatIsPromisedFitsOnRelaysThatLeaveThreeTimesAsSoon, TestTwoDaysOfDoubledChurnLoseNothingWhereDisksMatchLines, TestRepairAndUsersEachKeepTheirPart, TestRepairKeepsItsPartOfASlowLine, TestBurstsOfAFullLineCostRepairNothing, TestCrowdsDuringDoubledChurnLoseNothing
- State: mended; [a later entry](../sharing-a-measured-line.md) covers lines that are not as declared
- Cost: 200 relays of the simulated kinds admit a sixth less, and 2,000 still take the peak load. Where disks just match lines, over 16 volunteers admit up to 37% less, unless they give more disk. While a holder serves repair, users get just under a fifth of its full uplink, where one recipient got four fifths, and up to 15% of it can go unused

Listed by a model that read the journal, as a risk. Run for three days, it was a loss.

`batonlab sim --history 30d --doubles-at 2h --for 74h --outages=false --relays 200 --deliveries 38 --largest 0 --coarse 4 --tick 1m --seed 9201`

## The first cause: admission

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
- Running 256 repairs at once on a relay, and giving no routine copy to a relay beyond its usable capacity. Both helped a little, and hid the second cause.

## The second cause: crowds starved repair

With `--relays 100 --deliveries 19 --coarse 8 --tick 2m --seed 1 --for 50h`, two deliveries were still lost, the first in hour 30. A model traced the bytes that each kind of traffic moved in two hours.

| Hours | Recipients | Routine repair | Routine copies under way, and their mean age | Lots with under three copies |
|---|---|---|---|---|
| 12 to 14 | 3.2 TB | 14.4 TB | 70, under a minute | 680 |
| 18 to 20 | 9.6 TB | 9.5 TB | 332, 36 minutes | 625 |
| 22 to 24 | 11.2 TB | 4.8 TB | 2,120, 58 minutes | 4,786 |
| 26 to 28 | 9.0 TB | 2.2 TB | 3,498, 101 minutes | 7,212 |

Repair collapsed as two crowds of 40 began to download. We had taken that for a fault of the simulator, which served recipients first. But real relays did nearly the same.
All routine repair at a holder weighed a quarter of one recipient. In the engine's test, 20 recipients left it **1.2%** of the uplink, and left last copies 4.6%. Admission counts on a third, and doubled churn needs two thirds.

Repair's weight is now a multiple of all users' weight: 4 for routine repair, 16 for last copies and rebuilds, and a half after a wide outage. The limit of 80% of the uplink stays.

| Routine repair's part of a crowded uplink, seed 1, once each | Lost | Lots that lost their last copy |
|---|---|---|
| None | 2 | 604 |
| A fifth | 3 | 430 |
| A third | 3 | 691 |
| Half of what urgent repair leaves | 1 | 505 |
| Two thirds of that | 0 | 482 |
| **Four fifths, with urgent repair** | 0, also in 74 hours | 269 |

Seed 2 lost three deliveries before, and now none; 38 lots lose their last copy, against 739. Seeds 3 to 14 lose nothing, and no stripe lacks more than three lots. Nor does seed 9201 lose any in a day among 200 relays, half of them outbound-only.

**Wrong guess.** We first built a half, since seed 2 and the first 40 hours of seed 1 looked well. Four times as many tries for keepers made things worse. Repairing first the lots whose holders are slow helped (323 against 482), and was not needed.

## What is left

On seed 1 chance takes a third of the fast relays away, and one stripe lacks four lots, of the six that it can spare. The simulator always gives repair its whole part. A real holder does so only if many relays are copying from it: beside 20 recipients, one connection gets about a quarter of the line, and five get over half.

Any relay on the roster can ask for bytes as repair. One that spends that bandwidth can now take 80% of a holder's uplink from a crowd, where it got 5%. Downloads beside repair were not timed.

**Real lines give less.** A model that tested the fix put two holders behind lines of 20 Mbit/s, with ten recipients and twelve copying relays. Repair got 21 to 27%, where it had got 3%. At such shares the table above still loses deliveries, so the simulator's result shows no fix.
The recipients fill the line's queue, and the rule that spares a volunteer's ping then cuts repair to a third of what the relay moves (`governor.step`). Without that rule repair got 58%. 
Repair now keeps its whole part while the relay's own traffic is 80% of its declared uplink (TestRepairKeepsItsPartOfALineThatRecipientsFill). In three runs in turns on a quiet machine it got 50, 36 and 51%, against 20, 21 and 22%. Recipients got 41 to 59%, against 70 to 72%, and the line's queue was full either way.
The simulation needs two thirds; the next section has the rest. Repair may now also keep a queue going beside a recipient who alone would not fill the line; that was not measured.

## The third cause: three leaks in a real holder

A model logged every turn of the script's holders.

1. **The pace forgot waits.** Repair could make up for 5 ms, and one turn of a user takes 28 ms at 20 Mbit/s. With the governor held at its ceiling, repair still got only 61%. On a full uplink it may now make up for 200 ms.
2. **The governor saw lulls.** Sockets take bytes in bursts, so over 0.4 s the relay often seemed not to fill its line. It now judges that over 2 s.
3. **Full sockets never emptied.** A crowd's first turns fill its sockets, and later turns came at the line's own rate. So TCP shared the line by connection. While repair waits and over four turns are under way on a line that has proved full, turns now take 80% of it, and not 94%.

| The script, on a shared machine | Repair | Recipients |
|---|---|---|
| Before | 56, 51% | 37, 43% |
| With 1 and 2, which we wrongly took for all | 40, 56, 74, 71, 54, 41% | 15 to 46% |
| **With all three** | 73, 70, 73% | 18, 19, 17% |

The script now asks for two thirds, and an eighth for recipients. The simulator gives repair two thirds of a crowded line.
In the engine's model, paced repair at 20 Mbit/s rose from 37 to 81%. At 100 Mbit/s beside 20 users it fell from 82 to 68%, which was not traced. Before any witness has answered, repair has no pace, and last copies then leave 20 users 3%, where they left 6%.

**Left.** A line that is slower than declared keeps its sockets full, so the third leak should remain there; that was not measured. The simulator still lets repair take all of an uplink that nobody else wants, where real relays stop at 80%. A trial with 79% there, and 70% of a crowded line, passed all the churn tests, but failed TestBlockersKeepNobodyOut: 93.6% of the honest load was handed off, and it asks for 95%. That was not traced, and the trial was not kept.
