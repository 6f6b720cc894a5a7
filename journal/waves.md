# Repair after a wide outage

The problem: with 30% of the relays away from the peak load, some lots stayed short for an hour and then lost their last copy. A lot with a holder that is away can't be lost,
so these were lots that churn took meanwhile. A trace of every lot that was short for an hour showed 19,900 such, and three causes:

- The outage's orders filled the keeper's 64 places, so "newest first" had no place to give.
- A relay that refused one of those was then passed over for every order, also an urgent one.
- An order that was taken waited for the link behind them.

A keeper can't tell who will return. But it can tell a **wave** from a lone leaver, and give the wave its own places, refusals and priority.

The runs have 2,000 relays, 30% away, and lots 16 times too large. A lot is stranded if it loses its last live holder after an hour short, which is what counts if nobody returns.

| A wave's second copies go | Keepers | Hours | Neglected | Stranded |
|---|---|---|---|---|
| No waves | 1 | 14 | 43 | 471 |
| **as endangered** | 2 | 14 | **19** | **419** |
| as endangered * | 2 | 14 | 68 | 756 |
| with routine repair * (`0317981`) | 2 | 7 | 64 | 903 |
| below it * (`f05d0e5`) | 2 | 7 | 12 | 1,561 |
| with the wave's third copies * | 2 | 7 | 11 | 1,719 |

\* These picked holders by a larger room (`admission.md`), which we found out only afterwards. They compare with each other.

Putting second copies lower meets the goal better, and doubles the lots that a lasting outage takes. So they stay endangered. The first two rows differ in their keepers too; on 400 relays with one
keeper, neglected lots fell from 12 to 0, and those short for an hour from 4,282 to 588. Keeping 15% of each disk from the wave gained nothing. Letting a refused order keep its place for a turn cut refusals sixfold.

## What is left

With half away, 29 lots are neglected, against 30 before. Of the 11 in the last row:

| | Lots |
|---|---|
| A holder left for good within minutes of the wave, or a new keeper found the gap, so it was taken for the wave's | 8 |
| The order was taken, and waited for a link. The simulator serves the oldest first, and a coarse rebuild fills one for an hour | 3 |

The first kind can't be told from the wave, whose third copies take eight hours: the fast relays' disks fill, and the rest goes through slow links.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

`sim absence --away 0.3` takes relays away for ten hours, with their disks, while churn goes on among the rest. A lot is neglected
if it loses its last copy after it has been short, with a live holder, for an hour. Parity may still rebuild it.

| Load | Away | Deliveries lost | Neglected lots | Most lots of a stripe without a copy |
|---|---|---|---|---|
| 6 TB alone, at `e72e4d9`: `--deliveries 1 --biggest 6TB --hold 1000d --keepers 8` | 30%, 50% | 0 | **0** | 0 |
| The same with one keeper | 30%, 50% | 0 | **0** | 1, 0 |
| The peak: `--coarse 16 --tick 2m --keepers 2` | 30% | 0 | **19** of 140,000 | 2 |
| | 50% | 0 | **29** | 2 |

**The goal of no neglected lot is missed at the peak load.** Of those lots, 2 and 18 had been down to one holder for an hour ([journal](waves.md)).

The relays that remain can't give every lot three copies within the hour. By arithmetic, with every link full and no churn:

| | 30% away | 50% away |
|---|---|---|
| Their usable capacity, for 1.5 PB | 1.47 PB | 1.05 PB |
| Their uplinks, in an hour | 268 TB | 191 TB |
| A second copy of each lot that has one | 95 TB, 21 min | 188 TB, 59 min |
| Three copies of each lot that has any | 410 TB, 1.5 h | 560 TB, 2.9 h |
