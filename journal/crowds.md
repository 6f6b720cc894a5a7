# Serving crowds

A crowd is 40 recipients who fetch one package at once, at 1 Gbit/s each. Among 2,000 modelled relays, recipients began to wait when they took 10 to 14% of the relays' uplink. The reachable links would allow 38%.

All figures here are modelled, by `batonlab seeded rush`. [Performance](figures-up-to-f6dab36.md#crowds) has the current ones.

## The yardstick

A crowd costs three seconds of a core for each modelled second, so a whole transfer of 6 TB can't be played. `rush` measures a window instead: each link's rate over the rate obtained.

- At first it counted the bytes that a recipient had read. Those that wait in sockets behind lost packets vary by up to 1% of a window of 20 s, which is the whole goal. They now count as arrived.
- The design was tuned on a network a tenth of the size: `--relays 200 --recipients 20 --size 1TB --for 20s --lead 5s`, seed 1. It has the load of five crowds, and takes a minute.
- Relays leave from the start, and the users come minutes later, so that real repair is under way. The repair of the 300 other deliveries is a steady load on each uplink.

## What was ported first

Commit b567e40 had dealt outbound-only holders evenly over the lots, fed copies from them, and begun work with the holders whose pongs wait least.
In a trial on b613c1b that took the worst send of `long-double` from 1.170 to 1.034, and the worst receive from 1.224 to 1.018. It did nothing for one crowd among busy relays (1.35 at worst).

It also puts rows in order for every transfer, which [had tipped single seeds' goals before](bugs/rows-out-of-order.md). Goals of speed are now judged on several seeds, and all held.

## How many holders

| Pool for 40 recipients | What the holders could carry among relays 60% busy, over the demand | A send of 25 GB: stretch; its last seconds; most connections |
|---|---|---|
| 320 | 0.96 to 1.13 | 1.030; 0.5; 516 |
| **640** | 1.96 | 1.033; 1.7; 604 |
| 960 | 2.66 | 1.037; 2.9; 602 |

With the flows described below, the worst receive was 1.005 with 640 and 1.007 with 960, so the wider pool gained nothing.
The sender already took turns on its connections, and needed no new logic. It pays about a second, so a pool passes 8 relays a recipient only if each further relay will serve 2 GiB.

The send went past its limit of 512 connections, because a holder's first connection was made even when no idle one could be closed. That now closes the extra flow with least under way, and a send to 640 peaked at 510.
With the 106 connections of 256 open files, a send of a minute to the widest pool has a stretch of 1.18, against 1.15 for a pool of 320.

One cached copy of each lot had given 1.015 in an earlier trial, against 1.019 for this pool alone. It stores 30% more on the scarcer half of the relays, and the pool costs no bytes, so it was not built again. See also [cached copies](cached-copies.md).

### A wider pool helped boasters

I expected a wider pool to be safer, since the bound of six lots of a stripe for each volunteer does not change. A test showed otherwise. A declared link counted twice: for a place in the pool, and again for each lot.
In a narrow pool the second hardly matters, since nearly every member gets one lot of each stripe.

| 2% of the relays declare a thousand times the usual link | Their share of the copies |
|---|---|
| The usual pool of 261 | 3.6% |
| A pool of 768 | 4.9% |
| **A pool of 768 in which no member weighs more than the median** | 3.3% |

Honest fast relays get fewer lots too. That lowered the bound above from 1.96 to 1.76, and the worst receive stayed at 1.005.

## How many flows

Flows from busy holders go up and down, so a few of them leave the link idle now and then. The gauges add flows only after such a gap, and not at all while their own peers have queues.

| In the small network | Median, worst | Bytes sent for each one kept |
|---|---|---|
| As ported | 1.012, 1.023 | 1.04 |
| Only near holders first | 1.010, 1.018 | 1.02 |
| Only three times the least number of flows, always | 1.002, 1.004 | 1.09 |
| Only more flows after each gap, fading slowly | 1.003, 1.006 | 1.08 |
| That, with near holders first for every flow | 1.003, 1.007 | 1.05 |
| That, with near holders first for a lot's first flow | 1.003, 1.008 | 1.06 |
| **That, with gaps weighed by how busy the holders are, and more flows for that alone** | 1.002, 1.003 | 1.08 |

In the last row the package also counts as one for a crowd, so that every lot has two reachable holders. That raised its bound from 1.27 to 1.44.

- Gaps alone kept 39 flows on 50 Mbit/s among idle holders, where they only cost CPU. Weighing them leaves 22.
- With punching at twice the load, gaps and near holders gave 1.008 and 1.016, since busy peers hid the gaps. The last row gives 1.002 and 1.005.
- Multiplying the whole floor gave a link of 5 Mbit/s 26 flows, and its holders sent 1.40 bytes for each that crossed it. Multiplying only the part that follows the rate gives 18 and 1.30, against 12 and 1.28 before.

## 10 Gbit/s

The number of flows fell to 64 at that rate, to spare the processor. That suits 32 fast relays, and not 190 slow ones.

| Three recipients, a window of 15 s | Worst | MB in buffers |
|---|---|---|
| As ported (one recipient) | 1.44 | 334 |
| One flow for each far holder, and near holders first for every flow | 1.58 | 553 |
| Two flows for each | 1.34 | 796 |
| Two flows, and near holders first only for a lot's first flow | 1.005 | 891 |
| **That, with memory for half a second of the rate, not a whole one** | 1.009 | 593 |

Preferring near holders for every flow piled 200 of them on holders that were already full.

The model's user had cores for only 8.3 Gbit/s. A user with a faster link now has cores for twice that link, in all rows but the first. No real process has run these rules at that rate.

## Punches

The first model knew beforehand which holders could be punched. The scheduler now finds out beside the work, and the model charges 13 round trips for a first punch, 4 for a later one, and 10 s for one that fails.
When every hole closed at once, a test download ended 15 s late, because the silence of many peers is usually taken for the link's own queue. That excuse does not apply to a punched peer now.

## Relays that are nearly full

More flows use more of the relays' uplink. On `long-short --load 2`, seed 3, a trial build raised the reachable uplinks from 90% busy to 93%. Its median receive went from 1.012 to 1.010, and its worst from 1.019 to 1.025.
A later build, with other changes too, gave the receives of `long-double` 1.040 and 1.094 on seeds 9001 and 9002.
The further flows were suspected, wrongly. With the senders' rules mended, seed 2001 gives 1.009 and 1.015, and with `BusySpread` at 1 it gives 1.017 and 1.030. The sends pay a little for them: 1.025 and 1.034, against 1.021 and 1.026.

## A later check on fresh seeds

These runs of `rush` have the engine of commit 79442053, and seeds 9601 to 9603. With that engine, 10,000 runs of `random` on seeds 100001 to 110000 broke no promise.

| Job | Stretch | Goal |
|---|---|---|
| 200 Gbit/s, p99 | 1.005, 1.005, 1.006 | 1.01 |
| 400 Gbit/s with punches, p99; only the first seed, which took 40 minutes of a core | **1.011** | 1.01 |
| One crowd among busy relays, worst | 1.004, 1.004, 1.003 | 1.01 |
| Sends at 1 Gbit/s among busy relays, worst | 1.009, 1.007, 1.005 | 1.015 |
| A receive at 10 Gbit/s | 1.019, 1.018, 1.012 | 1.2 |
| A send at 10 Gbit/s | 1.196, 1.185, 1.145 | 1.2 |

At commit d004e836, before the [bounds on connections](relay-connections.md) and the [changes for twice the load](double-load.md), the first two sends at 10 Gbit/s took 1.188 and 1.177.

The goal at 400 Gbit/s had been met on three other seeds. This seed is harder, since its holders could carry 512 Gbit/s and theirs 570 to 580. But smaller runs showed that the [short windows](double-load.md#each-change) also slow the slowest recipients.

| Worst receive, with `--punch 0.7 --size 1TB --for 30s` | d004e836 | 79442053 | That without short windows |
|---|---|---|---|
| `--busy 0.8 --busy-outbound 0.8 --lead 5s`, seeds 9601 and 9602 | 1.0032, 1.0050 | 1.0058, 1.0072 | 1.0032, 1.0050 |
| `--relays 400 --crowds 2 --lead 4m30s`, seed 9601 | 1.0040 | 1.0060 | not run |

So the short windows were taken out again. That costs the relays up to 4% more bytes sent in these runs. **The run at 400 Gbit/s has not been repeated since**, so it is not known whether this seed now meets the goal.
