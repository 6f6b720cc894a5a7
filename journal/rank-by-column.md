# Stripes share their rankings

A model built and measured this. All figures are simulated with the real rules of placement and repair.

## The problem

Each lot had its own ranking, and repair picks among a ranking's first 16. So a delivery of many lots drifted onto most of the network: after a day among 20,000 relays, 8 TB lay on 12,295 of them, and 50 GB on 5,730. Keepers probe and audit each holder, so a delivery's cost followed the network's size.

## The options

An earlier trial tried these with rows of 64+6.

| Option | Holders of 8 TB among 20,000 | Why not |
|---|---|---|
| Rank within a pool of 512 volunteers for each delivery | 541 | The colluders' number in the pool is one draw for the delivery's life. At 1% their chance of owning a stripe rises from 3e-12 to 1e-6, by formula |
| The same with the first 512 of the roster | | Also, half of the copies stop counting when the network doubles |
| Keepers prefer a present holder | 7,987 | No bound. It is used for older offers |
| The same in the whole window, with a ranking for the delivery | 5,760 | Half as much repair again, for copies that drop out of their windows |
| **One to three rankings for each column** | 1,000 with one | |

That trial had not put two or three rankings against shocks or colluders. These runs do, with rows of 80+16 and repair that keeps the regions' spread. They used a prototype, one working keeper and seed 7101. "Unequal" relays have 20 Mbit/s and 60 GB to 1 Gbit/s and 3 TB. No run lost a delivery.

| Rankings | Each lot's own | 1 a column | 2 | 3 |
|---|---|---|---|---|
| Holders after a day among 20,000: 8 TB | 12,295 | 973 | 1,468 | 1,951 |
| 50 GB | 5,730 | 589 | 1,054 | 1,502 |
| Unequal relays with a fifth of the bandwidth, 12 h: refused orders | 4,696 | 83,105 | 33,831 | 20,633 |
| Endangered lots, mean; lots that lost their last copy | 34; 7 | 48; 12 | 42; 6 | 48; 17 |
| Doubled churn, 140 deliveries on 1,000 unequal relays: the same two | 157; 80 | 211; 101 | 181; 88 | 175; 70 |
| A third of those relays vanish: most lots of a stripe without a copy, of 16 | 12 | 12 | 11 | 12 |
| Lots still short five hours later, of 130,176 | 55,051 | 71,832 | 62,936 | 66,806 |
| A region with half of the relays goes after a day: most lots of a stripe without a copy; lots rebuilt | 4; 240 | 5; 340 | 4; 267 | 3; 259 |
| 3% collude for a week, with no repair run, 12 seeds: lots of a stripe on which only colluders count | 7 to 12 | 6 to 11 | 5 to 12 | 7 to 12 |
| The same with repair, 2 seeds: lots of a stripe with no honest copy | 9, 10 | 6, 9 | | 8, 8 |

One ranking bunches repair: a relay that leaves takes the same column of many stripes along, and all those copies go to the same few relays. Three win back about half of that. Bunching grows with the bytes in a column, and holders with the rankings. So the offer states the number, and the sender takes one for each 250 GB begun.

**Preferring present holders.** With one ranking, 50 GB had 589 holders against a goal of 600, which is no margin. The preference for older offers helps there too.

| With the preference | Each lot's own | 1 a column | 3 |
|---|---|---|---|
| Holders of 8 TB; of 50 GB | 8,846; 4,380 | not run; 304 | 1,368; not run |
| The slow, unequal network, where all sizes had that rule: refused orders; endangered lots; last copies lost | 1,280; 34; 14 | 220,103; 138; 68 | 45,191; 57; 8 |

It undoes what further rankings are for, and is harmful where a large package has only one. So it applies only below 250 GB and to older offers. It is never applied to an endangered lot, nor to a holder of the same stripe. The trial gave it a cost of 100, which outranked a relay's speed. The cost of 4 that repair already used before a handoff keeps most of the gain.

## The result

These are from the finished rules, on seeds from 8101 on. "Format 2" includes the preference for present holders. Commands follow `batonlab sim --tick 2m --keepers 1 --stand-in --outages=false --seed 8101`, with or without `--format 2`. No run lost a delivery.

| | Format 2 | Format 3 | Options |
|---|---|---|---|
| Holders of 8 TB among 20,000 | 9,210 | 1,948, 1,856, 1,942 | `--deliveries 1 --hold 1000h --for 24h --relays 20000` |
| Among 40,000 | | 2,054, 2,013 | |
| Holders of 50 GB among 20,000 | 4,445 | 322, 324, 328 | and `--biggest 50GB` |
| Among 40,000 | | 318, 322 | |
| The same among 20,000 after a real upload, whose relays stay holders | | 440 | and `--empty` |
| Doubled churn: endangered lots, mean; lots that lost their last copy | 139, 150; 76, 70 | 176, 171; 74, 72 | `--coarse 8 --relays 700 --deliveries 100 --for 14h --doubles-at 2h` |
| A fifth of the bandwidth: the same two | 49, 51; 10, 16 | 80, 78; 23, 19 | `--link-scale 0.2 --deliveries 60 --coarse 4 --for 12h` |
| There, the p99 of a copy's time | 487 s | 751 s | |
| There, with three rankings for all sizes: endangered lots; last copies lost | | 78, 78; 19, 20 | and `--rankings 3` |
| The p99 of a copy's time for the 8 TB above | 122 s | 244 s | |
| 3% collude for a week with all tactics: most lots of a stripe with no honest copy, of the 16 that it bears | 7, 9, 9, 10 | 7, 7, 7, 10 | `sim collusion --size 300GB --colluders 60 --keepers 1 --tick 4m --seed 8200 --seeds 4` |
| The same with one ranking and the preference for present holders | | 5, 8, 8, 8 | and `--rankings 1` |
| A region with half of the relays goes: most lots of a stripe without a copy | 5 | 4 | `sim shock --region 0 --at 24h --for 27h --coarse 8 --deliveries 20 --regions 0.5,0.25,0.25` |

## Wrong guesses

- I expected colluders to lose much by getting fewer draws. In the runs they lose one or two lots of a stripe at most, which is within the noise. It is the 16 parity lots that save the delivery.
- The trial's 427 holders for 50 GB were for 70 columns. With 96 it is 589.

## What stands in the way

- A large package's repair is still bunched. The window's first 8 take all of a leaver's lots, so more orders are refused and the slowest copies take longer. More rankings would close the gap, at about 500 holders each. The format allows only three.
- Where a window's relays are all too busy, repair uses any relay. With a fifth of the bandwidth, the largest package so still had 1,480 holders among 2,000.
- `batonlab seeded` at first kept to format 2, since two tests with fixed seeds failed with format 3. [Neither was the format's fault](chance-failures.md#two-seeded-tests-under-format-3).
- The bound is on volunteers. One with many relays spreads its lots over all of them.
- A shortage of room among the upgraded relays alone is not seen, as none is within a region.
