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
