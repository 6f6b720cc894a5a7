# Doubled churn

The problem: on a network as full as admission allows, a day of 10% churn an hour in place of 5% lost deliveries. [Two attempts](bugs/doubled-churn-loses.md) had failed.
A third found four changes that removed the loss with one working keeper, which was the simulator's default. With all eight keepers they only delayed it by three hours.

A model ran everything on this page. All figures are simulated unless they say "real". **Worst** is the most lots that one stripe lacked; 7 is a loss.
A **mender** is the relay that a keeper orders to make a copy.

## Why a doubling is survivable

A relay starts empty and fills no faster than its downlink. By arithmetic, at 10% churn the mean relay can hold 1,021 GB, and at 15% 841. Three copies need 983 GB, and two only 655.
So many lots must do with two copies, and each departure leaves some with one. All depends on how long those wait: a lot that loses its last copy costs 64 reads, on the same links.
That lengthens the wait, which makes more rebuilds.

## Why eight keepers did worse than one

We traced what each lot with one copy or none was waiting for, and how each rebuild began and ended. This is 100 relays with the four changes, in the two hours of the collapse:

| Rebuilds in hours 22 to 24 | Finished | Overtaken by another rebuild of the same lot | Mender left | Read |
|---|---|---|---|---|
| Ordered as rebuilds | 2 | 2 | 1 | 0.3 TB |
| **Ordered as copies, and turned into rebuilds when the holder left** | **135** | **229** | 31 | **24.6 TB** |

Our first suspects, abandoned rebuilds and keepers' orders for rebuilds, hardly mattered. There were four causes.

1. **A copy that lost its source became a rebuild, and stayed urgent.** It did so on whichever relay had the order, often a slow one, and then kept last copies waiting for hours. Rebuilds took 28 Gbit/s, and last copies 3.
2. **Several menders had an order for each such lot, and all of them rebuilt it.** Keepers ordered the second and third copy together. And once a lot had been late, no keeper believed another's mender, so each of the eight ordered its own. The lot stayed "late" until it had more copies than ever before.
3. **A keeper can't tell whether another keeper's order is urgent.** It took any copy on its way for the second, though that might wait in a routine queue. A lone keeper knows all orders.
4. **Refusals fed on themselves.** Eight keepers offered every short lot to every relay: 19 refusals for each copy made. That was also most of the simulator's time.

## What real relays did

The simulator gave urgent bytes strict priority on a link. Real relays did not: they started an urgent mend sooner, and then TCP shared the downlink among all flows.
On real processes, with one mender's downlink limited to 64 Mbit/s, routine repair moved **189 MB** while 120 MB of last copies came in. It now moves **34 MB**, most of which had been asked for before (one run each, of `TestLastCopiesOvertakeRoutineRepairOnAFullLink`).

| Way to overtake | Verdict |
|---|---|
| Stop routine pulls while a last copy runs | Not built: a last copy from a slow holder would idle the link, and in a bad hour there always is one. |
| Pace routine pulls to what is left of 90% of the link, paying as bytes arrive | Not built: each time the pace opens, routine repair would ask for its whole 30 MB window again. |
| **The same, paying as bytes are asked for, and first for all that is on its way** | Built. A last copy from a 5 Mbit/s holder leaves a 100 Mbit/s link over 75% used. |

The simulator is still kinder in two ways. It lets last copies go before uploads and recipients, with which real ones share a link. And it serves equals one after another, where real ones run side by side.

## What each change gains

These changes touch no format, message or admission rule. Of the four earlier changes, none worked alone: 5, 3 and 8 deliveries were lost with one of the first three, against 6 with none.
So each is measured here by leaving it out. The run is a tripling for six hours among 200 relays (seed 1002, 12 hours, lots 4 times too large), since a doubling no longer tells them apart.
It is one seed, and a trial build, so differences of a tenth may be chance.

| Left out | Lost | Worst | Lots that lost their last copy | Refusals |
|---|---|---|---|---|
| Nothing | 0 | 3 | 693 | 0.9 million |
| **A rebuild ranks below last copies, also one that began as a last copy** | **9 by hour 8** | 7 | stopped | |
| Last copies have their own places, turns of 30 s, and their own queue at the mender | 0 | 5 | 964 | 1.1 |
| Repair prefers fast links, and last copies use any free disk | 0 | 5 | 940 | 1.3 |
| The third copy is ordered only after the second | 0 | 4 | 906 | 1.3 |
| Keepers believe menders anew when a lot falls to a new low | 0 | 5 | 853 | 1.3 |
| Each later keeper believes them for one period more | 0 | 4 | 833 | 1.4 |
| A mender moves a copy up when a holder leaves | 0 | 4 | 832 | 1.0 |
| Moving a lot into its window comes last | 0 | 4 | 784 | 1.0 |
| Urgent mends have their own slots | 0 | 5 | 756 | 0.9 |
| Routine orders have a budget of tries | too slow to finish | | | |
| Every lost lot outside a wave is rebuilt at once (later dropped) | 0 | 3 | **554** | 0.7 |

The tries came in together with the rule on third copies, and with a quarter as many routine places. Among 100 relays, refusals then fell from 19 for each copy to 2.2, and a day of the simulator took 80 s of CPU, where 16 hours had taken 236.
Finding a lot's menders through the lot, and not by a walk over all holders, had already saved half of its time. Real keepers gain from both.

## What failed

| Trial | Result |
|---|---|
| A mender gives a copy up when its holder leaves, so that the keeper picks a fast relay for the rebuild | No gain: 37 lots lost their last copy against 31, and in a tripling worst was 4 against 3. |
| Four times as many routine orders for each keeper | It only made up for the seven idle keepers. Dropped. |
| An order that is taken earns three more tries, not one | Half as many refusals again, and twice as many copies outside their windows. |
| Order the third copy after all if the second is five minutes late, against stallers | Under attack 140 lots lost their last copy, against 124 without it, and 137 with the old rules (400 relays, one day). |

Not tried: rebuilding several lots from one reading, and local parity. Admitting less was not needed while all relays are reachable.

## The last two changes

The first version met every goal: on seeds 3001 to 3005 a doubling had a worst of 2 and a tripling 3; true lots had 1, and 2,000 relays 2. Two runs outside the goals then showed faults.

**Rebuilding at once was a wrong guess.** We wanted a margin for "no stripe lacks more than 4". But with 30% of the relays away for ten hours it rebuilt lots whose holders would return, and 137 lots lost their last copy after an hour's wait.
Now a busy stripe may lack two lots, and three if they fell in a wave. That run then had 11, and moved 1.67 PB in place of 2.19. The price is one lot of margin among 2,000 relays, where worst rose from 2 to 3.
With the old rules, two keepers and another seed it had 19. But 927 lots lost their last *live* holder after an hour, against 419 then, and we don't know why.

**Rebuilds held the slots of last copies.** Both shared 16 slots at a mender, and 2,627 last copies queued while 654 rebuilds ran. Now a mend counts only those of its own precedence or higher. Alone, that took worst at hour 18 of the run below from 6 to 5.

## Outbound-only relays

**With half of the relays outbound-only, those repair rules still lost deliveries on two seeds of three.** On seed 3003, the hardest of the first five also without them, the first loss came in hour 20, and with both changes in hour 22.
Seed 4005 lost five by hour 22, and seed 4001 none. The load was then about 150% of what the relays can bear. On seed 4005 the reachable half carried 65% of the repair, and admission did not count that.

We tried two rules in admission. A **discount** counts only a part of an outbound-only relay's uplink. A **bound** lets no more space count than some multiple of what a third of the reachable uplinks moves in a mean life.
Neither changes a network of reachable relays, or one with small disks. Each run is the day of doubled churn among 200 relays, for which the peak load is 150 TB. A cell has the TB promised at first, and then worst. Only the cells that say so lost a delivery.

| Rule | Seed 4005 | Seed 3003 | Other seeds | Three quarters outbound-only; seeds 6011 and 6012 |
|---|---|---|---|---|
| None | 183: **5 lost** | 194: **1 lost** | | |
| Discount to 3/4 | 168: 3 | 183: 2 | | |
| Discount to 1/2 | 140: 3 | 153: 2 | 150: 1, 144: 2, 167: 1, 132: 1, 158: 1 (5001, 5002, 6001 to 6003) | 126: **5 lost**, 146: **4 lost** |
| Discount to 1/3 | 121: 1 | | | |
| Bound of 1.5 | 150: 4 | 192: **6**, stopped in hour 21 | | |
| **Bound of 1.25** | 124: 1 | 158: 1 | 162: 1, 126: 2, 126: 1 (5001 to 5003); after the choice 129: 2, 122: 2, 144: 4 (7001 to 7003) | 63: 3, 78: 4 |
| Bound of 1 | 99: 1 | 127: 1 | 135: 1, 106: 1, 101: 1 (5001 to 5003) | |

**The discount to a half was a wrong guess.** We built it first, since it passed every run with half of the relays outbound-only, a tripling and 2,000 relays too (worst 2 in both). Then it lost deliveries with three quarters:
it goes on counting outbound-only relays however few reachable ones are left to serve them. The bound follows those few, also when chance makes them fewer, as it seems to on seed 4005.

The bound also admits more in a large network. Among 2,000 relays at 5% churn, half of them outbound-only (seed 3011), 1.69 PB were promised at first with no rule, 1.33 with the discount to a half, and 1.44 with the bound of 1.25.
In the second half of that day the two rules had 1.35 and 1.52 PB, against a peak load of 1.5. With all relays reachable, all three promised the same 1.59 PB.
We chose 1.25 because 1.5 let a stripe lack six lots, and 1 admits only about three quarters of the peak load.

A second model then ran six fresh seeds with half of the relays outbound-only, once each, at commit 2c74c9e0. None lost a delivery. Seeds 88101 to 88105 had a worst of 2, 1, 1, 1 and 1, and seed 88106, with true lots, had 1.
On seed 88101 half of the lots were still short of copies when the day ended.

## After the work on crowds

Placement had changed, so seeds 9201 to 9203 ran beside b613c1b: doubled churn, the week and the colluders' week. Nothing was lost, where b613c1b lost ten deliveries to the doubling.
One figure was worse. On seed 9202 a stripe had four lots whose only counting copies were colluders', against two; the lots with no honest copy were three in every run of both builds.
Seed 9201 ran at commit ec853045, and the others with the two changes to repair that end in a55553ed.

## What is left

- **Repair fell far behind on seed 9201**, with every relay reachable. No stripe lacked more than two lots, but 836 lots lost their last copy. We did not trace why.
- **Seed 7003 only just meets the goal.** A stripe lacked four lots, 768 lots lost their last copy, and 29,000 copies were still short when the day ended. A longer doubling might lose deliveries there. The bound of 1 is the safer setting, and the dearer one.
- One run of a setting says little. The discount to 3/4 passed seed 3003 with 183 TB, where the bound of 1.5 nearly lost a delivery with 192. Each setting admits other deliveries, and some are released during the day.
- Among 200 relays, half of them outbound-only, the bound admitted 0.8 to 1.1 times the peak load, and 0.9 on average. With three quarters it admits about half, and one stripe still lacked four lots. We did not trace why.
- No run with outbound-only relays had an attack.
- In the simulator a rebuild reads only from reachable holders while it can, though a real reachable mender may call the others back. Modelling that might allow a higher bound. It was not tried.

[Performance](figures-up-to-f6dab36.md#durability-simulated) has the current figures.
