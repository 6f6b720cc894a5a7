# A rush on real processes

The goals for [crowds](crowds.md) were met only in the model. No real sender had used more holders than it has connections. The aim was that model and processes agree within 0.01 of stretch, with the cores under 70% busy.
[Performance](../docs/performance.md#a-crowd-on-real-processes) has the result.

## Making it fit one machine

| Problem | What was done | What lost |
|---|---|---|
| The pool widens only for 2 GiB served by each relay, so 40 recipients need a package of 34 GB. | A package of 4 GB names 400 users, and six come. | A switch in the product for the pool's width would have tested another path. |
| I expected 800 relays to give 640 holders. But the 1,050 copies are drawn by weight, and never fill the pool. | 1,500 relays. | Placement alone gave 468 holders among 800 relays, 537 among 1,000 and 601 among 1,200. |
| The lab made one invite for each relay, at about a second each. | In a large network, the relays of a region share one. | Doing so always would shut out builds before 2609d00. |
| Every download stays in memory until it is checked. | Six recipients at 200 Mbit/s, on relays with a twentieth of their links. | Forty would need 160 GB. |

The six take 3.8% of all uplink, where one true crowd takes 4.8%. The other deliveries' load is left out on both sides.

## The prediction, and the run

The prediction was committed before the run. On seed 7401 it gave the send 1.090 with 4.6% extra bytes. The real send took 1.088 with 4.5%.

| Recipient | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Modelled | 1.010 | 1.009 | 1.008 | 1.008 | 1.016 | 1.007 |
| Real | 1.023 | 1.022 | 1.015 | 1.017 | 1.021 | 1.019 |

**The send agrees. The receives are 0.010 slower on average, and three of the six miss the aim**, by up to 0.004. The model's median is 1.010 on three other seeds too, so its own noise does not explain that.

The gap is 1.6 s. Extra bytes explain 0.3 s. Every link was full in its median second, so the rest is idle time in a minority of the seconds. Whether that lies at the start, the faults or the end was not recorded, so neither model nor engine was changed.
If it comes once, it is 0.001 of half an hour. The next step is to keep each link's count for every second, and to run once without faults.

- Recipients got 19 to 28% of their bytes through punched holes. Without any punch the model gives 1.010 and 1.014, so failed punches would not explain the gap.
- `rush-24`, with transfers of 41 s, had a send of 1.101 against 1.094 modelled, and a worst receive of 1.028 against 1.024, on a busy machine. So the gap is not just a program's start.
- A record node peaked at 625 MB. Relays logged "a record node refuses this relay" 17 times, and the reasons were not kept. Neither was looked into.
- Starting the network takes 203 s, most of it before any node runs.

## What only more machines can answer

A send to 640 holders needs no cluster: one machine showed it, at 56% of its cores.

One question remains. **Do real flows share nearly full uplinks as modelled ones do, at true rates?** The figures of 200 and 400 Gbit/s rest on that, and here the reachable uplinks were only 9% busy.
One machine can still try it at low rates, with fewer or slower relays, and should do so first. It can't try true rates: 1.2 Gbit/s took half of its cores, with the lab's links and the idle relays.

The smallest cluster for that has one recipient's share of a crowd: 16 relays, half of them outbound-only, for each 1 Gbit/s. Four recipients are about the fewest that compete. That makes 64 relays, plain TCP to fill 60% of their reachable uplink, and 20 GB for transfers of nearly three minutes.
About 12 Gbit/s would then flow. By estimate that needs 18 machines of 8 cores on their own network, six in each region: four for the users, and 14 for the relays, the record nodes and the plain traffic. The rig has no such plain load yet.
