# A rush on real processes

The goals for [crowds](crowds.md) were met only in the model. No real sender had used more holders than it has connections. The aim was that model and processes agree within 0.01 of stretch, with the cores under 70% busy.
[Performance](figures-up-to-f6dab36.md#a-crowd-on-real-processes) has the result.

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

The gap is 1.6 s. Extra bytes explain 0.3 s. Every link was full in its median second, so the rest is idle time in a minority of the seconds. That run did not record where it lies.
If it comes once, it is 0.001 of half an hour.

- Recipients got 19 to 28% of their bytes through punched holes. Without any punch the model gives 1.010 and 1.014, so failed punches would not explain the gap.
- `rush-24`, with transfers of 41 s, had a send of 1.101 against 1.094 modelled, and a worst receive of 1.028 against 1.024, on a busy machine. So the gap is not just a program's start.
- A record node peaked at 625 MB. Relays logged "a record node refuses this relay" 17 times, and the reasons were not kept.
- Starting the network takes 203 s, most of it before any node runs.

## Looking for the gap

The rig now keeps each link's count for every second. No quiet machine was free for 1,500 relays, so a copy ran on a busy one, with 400 relays and 1 GB. It has the same rates and faults.

| Receives of 41 s | Real | Modelled |
|---|---|---|
| 100 named, and two come | 1.030, 1.030 | 1.056, 1.058 |
| 400 named, and three come | 1.044, 1.046, 1.053 | 1.024, 1.030, 1.038 |

Both average 1.041, so **the gap did not show at this size, and its cause is still unknown**. Single receives differ by up to 1.2 s either way. Neither model nor engine was changed.

- The real links were idle for 0.1 to 0.4 s at the start, at most 0.1 s in the middle, and 0.8 to 1.2 s at the end. The faults cost nothing, and nothing grows with the transfer's length.
- In a third run, the end had 0.02 s for syncing, 0.16 s for the receipt and 0.03 s for the exit. The rest was the wait for the last pieces.
- I suspected the large record. But on loopback a receive takes 0.1 s, whether 6 or 400 are named. A send does pay: it takes 0.3 s with 6, and 2.9 s with 400.

## The record nodes

A record node's memory peaks while all relays join at once. Among 400, the largest had 4,200 goroutines and 218 MB of Go's memory then, and a profile of the heap showed mostly connections' buffers. Another fell from 120 MB to 76 within four minutes.
The peak of 625 MB among 1,500 relays is in proportion to that.

No relay was refused in those three runs. In [the runs on many machines](busy-uplinks.md), every such line came from a record node's dial-back that an overloaded relay had dropped. The 17 may have been failed dial-backs too, but that is a guess.

Here the reachable uplinks were only 9% busy. [Nearly full uplinks](busy-uplinks.md) have an entry of their own.
