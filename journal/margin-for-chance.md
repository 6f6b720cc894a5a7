# A margin for chance at every size

## The question for a larger machine

Which margin, counted by the volunteers' shares of the uplink, and which shape keep full networks of 16 to 200 relays from losing data in three days of doubled churn and three weeks of plain churn, and is the peak among 2,000 still admitted? That takes some hundred simulated runs of one to ten minutes each, on seeds for tuning and then on fresh ones. One machine of 32 cores answers it.

All figures here are modelled. The **load** is the bytes promised, in hours of the relays' mean uplink. **Worst** is the most lots that a stripe lacked: a loss is 17 in the shape 80+16, and 7 in 64+6.

## The problem

Admission promised 5 to 6 hours at every size up to 64 relays, since its limit for doubled churn skipped them. Full networks of 8, 16 and 27 relays lost deliveries in 4 runs of 4 under doubled churn, and after 60 to 176 hours of plain churn. A model of a near-perfect repair bears only 3 hours among 27, and under 1 among 16, so no better repair could have mended it.

## What was tried first

A model ran these among 27 relays, on four seeds each.

| Rule | Runs that lose, of 4 | Load |
|---|---|---|
| None | 4 | 4.4 |
| The least capacity of three days | 4 | 3.3 |
| Leave out the fastest √n volunteers; count no uplink beyond the median | 4; 4 | 2.9; 3.1 |
| The limit and the level of large networks, at every size | 4 | 3.2 |
| 80+16, or 16+5, at every size | 4 | 4.3 |
| Five other orders of repair | 4 each | 4.4 |
| A margin of 3/√n by heads | 2 | 1.7 |
| That, and [no second order for a late copy](bugs/late-copy-is-ordered-again.md) | 1 | 1.7 |
| That, and 80+16 | 0 | 1.7 |

Its prototype took 3.5/√n by heads, at the churn that had been seen. That left three gaps. A network that was filled while calm was as unsafe as before. Slow volunteers could be added to shrink the margin of a few fast ones. And restricted deliveries and relays' hours were ignored.

## The rule

The margin is now part of `admission.Measure`, so it holds for each hour of the day, for a restricted delivery's relays and for the upgraded ones. It assumes 5% an hour at least.

Counting by shares has two traps, which I found on paper.

- With a plain Σu − z·√Σu², one volunteer who declares a huge uplink lowers the limit to nothing. So all uplinks are capped at whichever gives the highest result.
- The peak has one volunteer with a tenth of the relays. It would count as 90 volunteers, or as 420 with the cap, and get 4.35 hours where it needs 4.59. Its loss at once is a shock that parity bears, so the largest volunteer is set aside, and added back up to a tenth.

These ran for three days of doubled churn on seeds 1 to 12. A cell has the mean load, the worst stripe, and the runs that lose.

| Margin | Shape under 64 | 16 | 27 | 40 | 64 |
|---|---|---|---|---|---|
| 2.0 deviations | 80+16 | 2.05; 30; **4** | 2.62; 28; **1** | 2.64; 8 | 2.93; 16 |
| 2.3 | 80+16 | 1.59; 26; **2** | 2.25; 14 | 2.45; 4 | 2.74; 9 |
| 2.6 | 80+16 | 1.23; 16 | 1.85; 3 | 2.17; 3 | 2.50; 5 |
| 2.6 | 64+6 | 1.21; 10; **1** | 1.89; 3 of 6 | 2.22; 5 of 6 | |
| **2.0, and three volunteers** | 80+16 | 0.91; 4 (24 seeds) | 1.75; 3 | 2.25; 3 | 2.58; 11 |

I had guessed that 2.6 deviations by shares would equal the prototype's 3.5 by heads. On average they do. But a line of offers fills a network at its best moment, and among 16 a margin by shares swings more than one by heads, so the mean load rose by half. The term of three volunteers bites only there.
With equal lines the chosen rule had a worst of 3 among 16 and 27, at loads of 1.4 and 2.1. With lines and disks that differ a hundredfold it had 7 among 40, at 1.1 (8 seeds each).

## Fresh seeds

Seeds 201 to 212, and 201 to 206 for three weeks. Nothing was tuned on them, and no run lost a delivery.

| Relays | Doubled churn: load at the start; mean | Worst | The prototype's load | Three weeks at 5%: mean load | Worst |
|---|---|---|---|---|---|
| 8 | 0.25; 0.39 | 1 | 0.4; 0.5 | | |
| 16 | 0.72; 0.92 | 3 | 0.7; 0.8 | 0.99 | 1 |
| 27 | 1.54; 1.96 | 3 | 1.5; 1.5 | 1.96 | 2 |
| 40 | 2.14; 2.27 | 6 | 1.9; 2.0 | 2.63 | 4 |
| 64 | 2.62; 2.69 | 5 | 3.2; 2.5 (2.7 among 63) | 2.99 | 1 |
| 200, with seed 40, which lost before | 3.91; 3.25 | **10**, and 7 next | 3.6; 3.2 | not run | |

**One goal is missed.** No stripe was to lack over half of its parity. Seed 208 among 200 lacked 10 of 16, at a load of only 3.65, and a tuning seed among 64 lacked 11. A wider margin would take the mean load below the prototype's, so I left it. Those runs have lots 16 and 32 times too large.

The peak's 300 deliveries are all admitted among 2,000 relays on seeds 6361 to 6363. Another rule binds there.

The runs took 20 minutes of that machine. Each is `batonlab sim --history 30d --outages=false --largest 0 --tick 2m --deliveries 38 --doubles-at 2h --for 74h`, with:

| Relays | `--link-scale` | `--smallest`, `--biggest` | `--coarse` |
|---|---|---|---|
| 8 | 0.05 | 0.7GB, 3GB | 1 |
| 16 | 0.05 | 3GB, 14GB | 4 |
| 27 | 0.05 | 8GB, 40GB | 8 |
| 40 | 0.05 | 20GB, 90GB | 16 |
| 64 | 0.5 | 200GB, 2TB | 16 |
| 200 | 0.5 | 50GB, 8TB | 32 |

## The floor

A studio's four servers must still carry 2 TB. So until it sees churn, a network may promise what its four best volunteers could keep alone. It is a real risk: of six networks of 16 that were filled on their first day, at a load of 1.7, one lost data under doubled churn. Among 27, where the floor hardly decides, the worst was 3.

It can't be smaller. Those four alone would be promised that much, so any less would make a network lose room when a fifth volunteer joins, and reward the operator for turning volunteers away. And nothing can tell four servers that will stay from four that will leave, before one has left.

Churn counts as seen once a fifth of the weight has surely left within a day. With the first sure departure instead, a rolling update of five servers would end the floor for a month. `Churn.Life` then gives under 20 hours, so the rest of admission needs no second figure.

## What it costs

| | Before | Now |
|---|---|---|
| Load among 16, 27, 64 and 200 | 5.5, 6.1, 5.8, 4.4 | 0.7, 1.5, 2.6, 3.9 |
| Volunteers of 100 Mbit/s for 2 TB | 27 to 41 | 51 |
| A large network that has been calm for a month, with large disks | 7.7 hours | 5 |
| Parity from 1 GB on among 16 to 63 volunteers, which the sender uploads where relays can't build it | 9% | 20% |

Packages of 32 MB to 1 GB keep 64+6 there. Relays build little of a short send's parity, and at loads like these that shape lost in none of the prototype's runs from 16 relays on. Its margin is thinner: one run among 40 lacked 6 of 6.

A delivery that is restricted to a studio's servers loses the floor if the rest of the network churns. To tell those servers apart would need each relay's own history, which I left out.

## A test that the margin outgrew

`TestARollingUpdateLeavesAdmissionOpen` sent 20 MB to twelve relays of 1 kB/s after a rolling update, which needs 83 MB. They now keep 62 MB even while nothing restarts, so the send was refused. It now sends 10 MB, which with the first delivery is nine tenths of that limit. If the update were taken for churn, the limit would be about 37 MB (reasoned).

`TestSendResumesOnTheRelaysThatItChose` counted all bytes beyond 70/64 of the package as sent twice. Among its 48 relays, 1 GiB now has the shape 80+16, and the two runs sent 1.202 times the package, of which 2 MB twice. It now takes the shape from the geometry, with the same 64 MiB to spare. So the wider shape costs such a sender a tenth more bytes wherever the relays don't build the parity.
