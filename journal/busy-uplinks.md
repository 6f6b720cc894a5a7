# Nearly full uplinks on real processes

The figures for [crowds](crowds.md) assume that real flows share a nearly full uplink as modelled ones do. In [the first real rush](rush-on-real-processes.md) the reachable uplinks were only 9% busy, so that was unchecked.

## At low rates, on one machine

`busy-small` has 40 relays with a sixtieth of the true links. Four recipients fetch 400 MB at 20 Mbit/s while six other deliveries are sent. The other load is real deliveries, and not plain TCP, because that needs nothing new in the rig and tests more.
The routers of the outbound-only relays choose random ports, so no punch works and the reachable half must serve everything.

| Seed 7501: median, worst | Modelled | Real |
|---|---|---|
| The crowd's four receives | 1.072, 1.083 | 1.077, 1.096 |
| Six receives of five minutes | 1.008, 1.011 | 1.012, 1.022 |
| Seven sends | 1.101, 1.142 | 1.117, 1.153 |

The real reachable uplinks were up to 99% busy.

## The question for many machines

**Does that also hold at true rates, with hundreds of users on each relay?** A relay of 1 Gbit/s with 200 users meets its limits on connections, memory and processor, which the model has only in part.
One machine can't try it: 1.2 Gbit/s took half of 32 cores, and this moves up to 17.

`busy` has 60 relays of 100 to 1,000 Mbit/s in three regions, half of them outbound-only. A package of 20 GB goes to four recipients at 1 Gbit/s, among 299 other live deliveries. At the peak, three relays and a record node are destroyed.
The goals are no broken promise, and a p99 stretch of 1.03 for transfers of five minutes or more.

This prediction, from `batonlab seeded busy --seed 7501`, was committed before the run. It says that senders miss the goal and recipients meet it.

| Median, p99 | Senders | Recipients |
|---|---|---|
| 20 s | 1.177, 1.509 | 1.055, 1.166 |
| 1 to 5 minutes | 1.075, 1.203 | 1.017, 1.033 |
| Over 5 minutes | 1.062, 1.096 | 1.008, 1.016 |
| The 20 GB | 1.620 | 1.021, 1.033, 1.019, 1.025 |

The reachable uplinks should be 74% busy in the rush.

## The first run collapsed

285 of the 300 sends hung, because relays ran out of connections. So the question stands. The second run has the same program with only the mends of that, which the model does not reach, and so the same prediction.
