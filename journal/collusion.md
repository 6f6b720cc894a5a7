# Showing the rules against strangers at scale

The problem: the rules against hostile members were argued, and tested on a dozen processes. Whether 1% of 2,000 volunteers can wear a
delivery down in a week, or block everyone, shows only at that size. [The last section](#the-figures-in-full) has the final figures and describes the tactics.

## What to run

The simulator had its own imitation of the keepers, which no lie could reach. It now drives `repair.Duty`.

| Option | |
|---|---|
| Eight duties for each delivery | Faithful, and there as `--keepers 8`. Ten hours of the peak under an outage took 57 minutes of CPU, at a 32nd of the lots. |
| **One duty, and seven keepers that let their turns pass** | Chosen as the default. It is a real configuration, and worse than any that 1% can bring about. |
| One duty with shorter turns, standing for all | Rejected on paper: an imitation again. |
| A smaller network, or smaller packages | Dividing every size by 16 saved only three quarters, since small packages get small lots. Larger pieces (`--coarse`) save it all. |

The duty cost 200 µs a repair, most of it walking a stripe's 210 holders for each piece of news, and liars multiplied that. It now keeps each lot's
copies. A calm virtual hour of 6 TB went from 0.87 to 0.34 s. A week under attack still takes 6 minutes, so 100 seeds are 10 hours of CPU.
A mode without keepers, on the count alone, found the causes below within seconds.

## Before

The old rules, at commit `84da033`, or `75cfa9e` for coarse runs.

| Attack | Result |
|---|---|
| `hoard`, 500 GB | lost in 3 of 3 seeds, after 29 to 35 hours |
| `stall`, 500 GB | lost in 3 of 3, after 9 to 11 hours; not one copy was made |
| `boast,withhold`, 500 GB | up to 5 lots of a stripe without an honest copy |
| All four, 6 TB | lost in 3 of 3, within three hours of the handoff |
| Colluders declare full disks, or a backlog | honest senders got 0% of their load |
| Users pad, squat or fill, for 12 hours | 22%, 16% and 43% |
| Users reserve every slot, or colluders pester, for 12 hours | 8%, and 188 deliveries lost. The relay's old limits were not pure code, so these two ran against a model of them. |
| Half of the relays away from 6 TB | 151 neglected lots; none with 30% away |
| Half away from the peak, with real lots | 12,273 neglected lots of 2 million |

## What won against the new rules

| Attack | How it won | Change | After |
|---|---|---|---|
| `boast,shirk` on 6 TB | The first seed to finish was lost at hour 120. A relay that turned a lot down stayed the cheapest pick, and its signed placements stood. Colluders owned up to 6 lots of a stripe in 8 seeds. | A lot that was turned down costs as a held one. | up to 4 in 24 seeds |
| `boast` on 2 GB | A small package's pool has two lots on each relay, so no pick is flawless, and a boaster took six. They owned 7 lots in 3 of 100 seeds. | No pace above the median's in an upload, and a weight of 2 medians at most. | up to 2 in 200 seeds |
| `reserve` | Lots of 4 MiB pieces and 16 copies let three users reserve 450 GB on every relay, sending nothing. Repair made 1,574 copies in an hour, where 11,000 were due. | An invite's unsigned bytes on a relay are bounded, and a quota pays for 3.5 copies at most. | 22 GB each |
| 30% away from the peak | Keepers rebuilt every lot whose holders were away. Repair moved 2.0 PB for 0.7 PB of copies, and 3 deliveries were lost. | In a stripe with more short lots than parity, copies come first, until half of the parity is gone. | none lost; neglected lots fell from 3,377 to 1,805 |

For the small package we also tried a pace of 1 with a weight of 4, and 2 with 2. Both let the colluders own 3 lots in 2 of 200 seeds.
The cost of the chosen caps to senders' speed on large networks was not measured.

The real sender signs one placement for a relay's current lots, so `shirk`, which keeps all that were ever signed, is stronger than a real relay
can be. The rule was changed all the same: it should not depend on how a sender treats a refusal.

## Why a full network fell behind

All blocking tactics together lost deliveries from hour 83, and a wide outage at the peak load neglected 1,785 lots.

![Copies short under the attack, before](plots/sim-backlog.svg)

`batonlab sim plot` drew this. That command has since been deleted; commit b613c1b has it.

We suspected four causes, and took them out one at a time under the old rules:

| Run | Result |
|---|---|
| No hostile member | a week, nothing lost |
| Without `flood`, which adds 83 TB | 39,000 copies short at hour 40, against 41,000 with it; stopped there |
| Without `trickle` and `pester` | **worse**: the first loss at hour 54 |
| With admission's brake | a loss at hour 64; the brake had not come on by hour 80 |

So none of these was the cause. Printing each class of link's queue and use, hour by hour, showed it: after the outage, orders waited
up to 12 hours on some relays while half of all uplink was idle. A relay did not count an overdue queue, always took a volunteer's first
endangered lot, and counted another's rebuild as one lot. Each rule was made against a few hostile volunteers. With hundreds of honest ones, a
relay that fell behind took everything, and its orders used up the keepers' places. The tricklers had helped, by making relays refuse.

Changes, added one by one. The runs have 500 relays and 75 deliveries with 30% away, and lots 16 times too large.

| Change | Neglected lots |
|---|---|
| None | 552 |
| A full link counts its whole queue, and refuses endangered lots too | 402 |
| A rebuild is urgent only with 5 lots of its stripe gone | 327 |
| A rebuild goes to a fast link | 277 |
| Only a lot's second copy is urgent | 21 |
| Copies before rebuilds, and the newest gap first | 11 |
| Rejected: the three before the last, without the first | 487 |
| Rejected: the newest first and every rebuild before it, without the first | 646 |

The relay now measures its link instead of guessing from deadlines. Time in the queue alone could not tell a trickler from an honest volunteer
behind a rebuild, so only mends that have ended make a volunteer a regular. The price is refusals: 17 million in the outage, against 0.4 million.

With a draft of these rules the week under attack lost nothing. We then made the attack harder, by charging trickled bytes to the relay's link, and strays
rose to 100,000 within two days: with 1.88 PB stored, many lots found their whole window full or busy. Two more changes followed.

| Change | Effect |
|---|---|
| The second half of a window costs more than a relay that is over its room | strays after a calm week fell from 21,600 to 3,400. Under attack they still reached 100,000. |
| Admission believes no relay to be larger than the one 2% from the top. A boast had been believed for a volunteer of ten relays. | strays stayed near 40,000, and the week lost nothing |

## What still wins

An outage still neglects a few lots (`waves.md`), and a sender can upload more than it was admitted for (`relay-shares.md`).
Not tried: telling keepers which holders serve no mender.

The small test of the blockade runs on a network that is a fifth full, so it can't see filled quotas. Its packages are of like sizes, since
with sizes up to 2 TB one delivery at the end of the run moves the result between 93% and 110%.

## Filled quotas and long attacks

Three users with full quotas left honest senders 92.9%. We had taken that for a matter of quota. But the network had no room for them: it *held* room for their 55 TB,
as for any large offer, out of what honest deliveries released.

| Option | |
|---|---|
| Serve the smallest holder first | Max-min fair, but at the limit an honest 8 TB never gets in. Rejected on paper. |
| Let an offer wait in proportion to its size | It only moves the loss past the week that is measured. Rejected on paper. |
| Cap every invite at a few even shares | It refuses a 16 TB send while there is room. Rejected on paper. |
| **Hold room only up to five even shares** | 98.0% at the old limit. Against `wedge`, which asks for just that much, 96.3% at the new one. |

Five is what lets 1% of the users take 5%, and about what an honest 8 TB needs at the peak. A larger send waits for room to spare.

The colluders' holdings grew all week because a run starts with no placements for them to have won. Over 24 days on 500 relays they level off within a week, as deliveries end.

The week under all tactics was repeated only with lots 32 times too large. A staller is then believed for 4.4 hours, not 13 minutes, and one delivery was lost at hour 98 (at `f05d0e5`).
With `Policy.LeastRate` four times as high, which gives the 1.1 hours of the earlier runs, and with the later pick by room, none was, but one stripe had 6 lots without an honest copy.
The network is also fuller than before, at up to 88% and not 82%. How much of that is the coarse lots is not known: it needs the run at `--coarse 8`.

## Wrong guesses

- That the large delivery is the hard case. It has the most stripes, but a small one gives each relay more of a stripe.
- That half of the relays away is worse than 30%. With half, few stripes can be rebuilt, so links are left for copies.
- That the hostile tactics made repair collapse. They only brought the load at which a relay's own rules did.
- That rebuilds are too rare to matter for load.
- That coarse lots only cost precision. A roll call never ends with them, since some holder leaves while the last lots are replaced.
- That the window would cost repair traffic, as newcomers push copies out. A calm week of 6 TB moved 172.3 TB under the old rule, and 171.6 TB under the new.

Falling silent together (`blink`) is run only in the small test. Colluders with several relays each, and a sender who aims its lots at another delivery's windows, were not tried.

The week under all tactics was also run to its end with every change. It admitted 480.8 TB of honest senders and lost nothing. At worst 3 lots of a
stripe had no copy, and 10,462 were rebuilt, against 4 and 12,420 before repair kept to the top of a window.

## Whether 90% full is too full

The attacked week came within one lot of a loss at `--coarse 32`, just after admission's limit had gone from 85% to 90%. At `--coarse 8` and 90%, the worst stripe had
5 and 3 lots with no honest copy in two seeds, and nothing was lost. At 85% the first seed had 4, and 8 deliveries of the peak load waited on average with no attack at all.
The seeds differ by more than the limits do, so it stays at 90%. A margin of two lots is thin, and two seeds are few.
The limit has since risen to 92% at this size ([why](months.md#how-full)). Seed 1 was then repeated for its first 70 hours only: nothing was lost, and the worst stripe had 3.

The single delivery was never lost in seeds 101 to 200 at 490b4fd either: the worst stripe had 3 in 74 seeds, 4 in 25 and 5 in one.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

### Colluders against one delivery

`sim collusion` uploads 6 TB at 1 Gbit/s to an empty network and holds it for a week. Twenty of the 2,000 volunteers never leave, and:

| Tactic | They |
|---|---|
| `boast` | declare 1 PB and 100 Gbit/s, to win the sender's placements |
| `shirk` | turn placed lots down to be offered more, and later fetch all that the sender ever signed |
| `creep` | fetch every lot for which they rank near the window |
| `hoard` | fetch eight lots of each stripe, unasked |
| `stall` | take orders and do nothing, name each other as menders at every lookup, claim every lot that is due, and feign progress |
| `withhold` | pass audits, and serve no mender |

They may drop everything at any moment, so the delivery counts as lost as soon as seven lots of a stripe have no honest copy.

In seeds 201 to 300, at `36ab009`, it was **never lost**. The most lots of a stripe with no honest copy were 2 in one seed, 3 in 77, 4 in 21 and 5 in one.
Repair then moves about 240 TB in the week, and 172 TB with `--colluders 0`.

### Strangers against everyone

`sim blockade` runs the peak load twice: alone, and with those colluders and 3 hostile users beside the 300.

| Tactic | |
|---|---|
| `say-full` | half of the colluders declare a huge disk that is full |
| `pester`, `trickle` | colluders keep urgent orders at every relay, which come to nothing or are fed slowly |
| `fill`, `wedge` | the users store what their quotas allow, for ever, beginning with the most for which room is held |
| `squat`, `crumble`, `pad` | they make and renew early offers that are large, tiny or all listing, and never finish them |
| `reserve`, `flood` | they reserve lots of those on every relay, and upload such lots at 10 Gbit/s each |

| A week of the peak load | Honest bytes admitted | Deliveries lost | Most lots of a stripe with no honest copy |
|---|---|---|---|
| Alone, seeds 1 and 2 (`36ab009`) | 481 TB | 0 | 2, 1 |
| All tactics, on those | **100%, 97.9%** | **0** | 5, 3 |
| `--colluders 0 --tactics fill,wedge,squat --coarse 32 --tick 5m` | **96.3%** | 0 | |

The first two rows take 95 minutes of CPU a seed. With all tactics at `--coarse 32`, where stallers are believed four times as long, a delivery was [lost](collusion.md#filled-quotas-and-long-attacks).
Users who fill their quotas while the network still has room keep all of it: 9% of the limit.

What colluders hold stops growing once every delivery has been sent anew. On 500 relays, five of them had 1,440 copies at the start, and 1,860 to 2,060 from day 4 to day 23.
