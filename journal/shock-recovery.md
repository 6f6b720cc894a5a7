# Recovering from a shock

[More parity](shapes.md) carries a delivery through the moment at which a third of the relays vanish. The hours after it are as dangerous: a fifth of the lots have one copy, a third of the uplink is gone, and the churn goes on. A model ran these simulations.

## Repair

Repair already put second copies before rebuilds and third copies, and the stripes that lack most first. Its thresholds follow the parity. It lost nothing in these runs, so its order was left as it is.

`batonlab sim shock`, with eight keepers. A stripe is lost at 17.

| Relays; deliveries | Options | Hours after the shock | Lost | Most lots that a stripe lacked | Backlog made good in | Admission closed for |
|---|---|---|---|---|---|---|
| 200; 30 | `--biggest 6TB --coarse 16 --at 2h --for 26h`, seeds 6211 to 6213 | 24 | 0, 0, 0 | 9, 11, 12 | 15 h, 22 h, not yet | 8.5, 11, 20 h |
| 200; 30 | the same with `--coarse 2 --for 5h`, seed 6210 | 3 | 0 | 12 | | |
| 2,000; 300 | `--coarse 32 --at 3h`, seed 6201, stopped early | 2 | 0 | 14 | | |

The runs of 200 relays were admitted with the tenth that only large networks now get, so they are as full as the peak.

**The peak itself, for a day and on three seeds, is not measured.** An hour after the shock took five minutes on the cores at hand. Coarse lots cut both ways: there are fewer stripes to lose, but a rebuild takes hours in place of minutes. With true lots the peak has some 30,000 stripes. By formula, the moment of the shock alone loses one of them once in 400 shocks, and more while repair is behind.

**What stands in the way of a quicker recovery** is the rebuild. A lot with no copy costs 80 lots of reading, so 3.7% of the lots cost three times as much as all missing copies. Among 500 relays, rebuilds were over half of all repair from the third to the ninth hour. A stripe lacks four lots on average, and each is rebuilt by itself. One relay could make them all from one reading, as builders do, and [now does](#with-joint-rebuilds).

## Admission

Admission took a shock for churn. From the third to the ninth hour among 500 relays, its limit averaged 35% of what the relays could bear, and the worst day kept it up to a fifth lower for a month.

It now leaves out the month's worst two hours, if they took a tenth of the relays more than the hours around them, once a whole further hour has been watched. Until then the limit falls as before. After that, the smaller roster and the keepers' backlog keep admission closed for as long as they must, which is the table's last column.

The first rule compared those two hours only with the month. TestFlappingHidesNoChurn failed, since the first half of a storm of four hours was forgiven.

## What the operator is told

`network status` says how many relays left and when, why sends wait, by how many bytes the deliveries exceed the limit, and which are in danger. The count of relays is separate from the measure of churn, which ignores a loss of over half as the node's own fault. Only the root key and the record nodes get the list, since it shows who sends.

## The other goals

| Case | Command after `batonlab sim` | 64+6 | Now |
|---|---|---|---|
| A region with about half of 400 relays goes after a week | `shock --relays 400 --deliveries 2 --biggest 200GB --hold 3000d --regions 0.5,0.25,0.25 --region 0 --largest 0 --at 7d --for 174h --keepers 1 --stand-in --tick 5m`, seeds 6221 to 6223 | | none lost; 3, 3, 2 lots of 16 |
| 3% collude against 6 TB for a week, with no repair run | `collusion --colluders 60 --keepers 0 --tick 30m --seeds 3 --seed 6231` | 3 of 3 lost | none lost; they own 13, 14, 13 lots of 16. Ranking by column is in this figure too |
| Three days of doubled churn, on lines of half the speed that are known to be so | HALF `--coarse 32`, seeds 6241 to 6243 | 3, 3 lost; the third not run | **3, 4, 0 lost** |
| The same with finer lots | HALF `--coarse 4`, seeds 6241 and 6242, stopped early | | **2, 3 lost** within 30 hours |
| The same with the full speed declared and believed | `--overstated 2` in place of `--link-scale`, `--coarse 32`, seed 6241 | | **6 lost** |

HALF stands for `--history 30d --doubles-at 2h --for 74h --outages=false --relays 200 --deliveries 38 --largest 0 --tick 2m --keepers 1 --stand-in --link-scale 0.5`.

The last goal is missed, as it was before. With such lines nearly every relay is limited by its uplink, so the margin for a surge is only a twentieth, and doubled churn leaves 150% promised of what the relays can bear. Cheaper rebuilds would help. Less admission would too, and would refuse the peak. [It was met later](level-repair.md), and the peak is still admitted.

## A network that shrinks within hours

It can still [lose a delivery beside third copies](shrinking-network.md#what-it-cant-do). No sound rule was found. Only a drain or a withdrawal proves that a relay won't return, and neither causes that loss: a drain waits for its copies, and a withdrawal is refused. Every other departure looks like a night's outage, in which deleting is wrong.

## With joint rebuilds

These runs have [joint rebuilds](joint-rebuilds.md) and [the level](level-repair.md), and eight keepers. A third of the relays vanish, and churn goes on for a day. **Room** is when the relays can first keep all that is promised.

| Relays; deliveries | Options after `sim shock --at 2h --for 26h` | Lost | Worst stripe | Backlog made good in | Room after | Reopened after |
|---|---|---|---|---|---|---|
| 2,000; 300 | `--coarse 32`, seeds 6431 and 6432 | 0, 0 | 13, 14 | 17.4, 17.4 h | 6.6, 7.5 h | 9.8, 10.0 h |
| 400; 60 | `--biggest 6TB --coarse 32`, seeds 6391 to 6393 | 0, 0, 0 | 9, 9, 8 | 11.8, 13.5, 12.6 h | 2.8, 6.0, 5.8 h | 4.8, 6.6, 7.1 h |

Seed 6433, and 6431 again, ran on commit 31173ad3, where repair weighs relays by volunteer. They lost nothing. Their worst stripes lacked 14 and 13 lots, the backlog was made good in 18.3 and 16.9 hours, and admission reopened after 9.8 and 9.5.

A run of the peak takes 19 to 29 minutes of CPU. Its margin is two or three lots, and true lots would make 32 times as many stripes.

On seed 6213 of the first table, an early build of both changes cut the backlog's time from 22.4 to 13.8 hours, the brake from 14 to 10.3, and the day's repair from 534 to 324 TB.

That table's "closed for" misled: it added up all hours without room, also those in which the network was merely full again. No rule can reopen a full network before newcomers have replaced most of the third, and they come at 5% an hour. Admission reopens one to three hours after that, when the keepers are no longer behind. Its rule is unchanged.

The region of half the relays was run again on seeds 6411 to 6413. Nothing was lost, and the worst stripes lacked 3, 3 and 2 lots. Commit 25e09fd8 gives the same.

3% colluded against 6 TB for a week, this time with repair running: `collusion --colluders 60 --keepers 1 --stand-in --tick 5m --seeds 1 --seed 6421`. Nothing was lost, and the worst stripe had 11 lots with no honest copy. That is one seed, which took 15 minutes of CPU.

## A second model's test

**Mended: an invite key was told of every delivery in danger, with its sender.** Such a key may be a third party's, and lists only its own members. It showed on real processes, with `network status --dir` of the key's folder. Only the root key and the record nodes now get the list.

`promtool test rules` fired `BatonMoreThanRepairCanKeep` four hours after the limit fell by a third. An excess of 3% did not fire it, and nor did one lying node of three.
