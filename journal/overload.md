# Overload

## The problem

`small-overload` asks for three times the relays' uplink and space. Its 60 relays have equal disks and links of 3 to 30 Mbit/s.
The goals are 90% of the uplink useful while more is asked, half of a fair share for each admitted transfer, and extra bytes under 15%.

Admission filled four fifths of the disks in the first 10 s. The fast relays were then full and idle, and the slowest had 270 s of their link
reserved. Every sender waited for those. Keepers took the late lots for lost and had them rebuilt over the same links: repair moved 15 GB, beside 22 GB of handoffs.

Figures are from `batonlab seeded`, one run each. *A third* is the same workload with packages, disks and start times divided by three, on seed 1.

## Admission

| Design, on a third | All ends after | Senders under half a share | Bytes beyond, p99 |
|---|---|---|---|
| Space alone | 1,377 s | 42 of 53 | 51% |
| 70%, 55% or 40% of the space, to find the bound | 677, 707, 1,002 s | 26, 18, 15 | under 15% |
| A relay reserves only what its link fills in a minute, here 20 s (commit 2f16f77) | 611 s | 37 | 75% |
| **Past the space that fills in step with the links, uploads may hold a quarter of the limit** | 601 s | 24 | 15% |
| The same with an eighth | 650 s | 23 | 15% |
| The same by rate, where an upload's is at most its size over its age | 607 s | 23 | 21% |

The last four rows also have the placement and the rule for late wants below.

A relay's refusal comes too late: the sender has begun on the lots that were granted. Nor can a relay tell a reservation that a slow sender will fill
in an hour from one that is due now. A fixed part of the space would waste the rest on a network whose deliveries wait for days. The kept rule
binds only while uploads hold much of the limit. To hold others up with it, an invite must hold an eighth of the limit, and only for its lease.

## A fast sender alone got a third of its share

I had blamed admission for everything. But one sender of 200 Mbit/s on the idle network did hardly better. Five seeds, least and median share:

| | Share | |
|---|---|---|
| At first | 0.27, 0.33 | Relays of 3, 6, 12 and 30 Mbit/s got 2, 3, 5 and 6 lots. |
| A lot goes where it would end first | 0.29, 0.42 | They get 1, 3, 6 and 8. |
| A late want is repeated outside the budget while the link is half idle | 0.35, 0.48 | A flow that had lost many packets stayed at 12 kB/s, and its relay had spent its budget for races. |
| Pull only 1 or 3 s of the link at once | 0.25, 0.40 and 0.34, 0.48 | Not kept. |

The third rule let recipients race without bound on busy relays, so it now applies only to the last few ranges.

Some sends took ten minutes. Spares beside holders that were only crowded used up the budget, and none was left for a relay that crawled. A spare that is given up
now returns its part. With that, and no rebuild while the sender is heard, repair on seed 2 fell from 1.1 GB to 0.6.

| Tried with four senders at once, three seeds | Least and median share |
|---|---|
| As above | 0.31, 0.47 |
| Two flows at least for a relay's pulls, not six; and credit for only a second of its link | 0.35, 0.44; 0.30, 0.49 |
| No credit while a relay is 2 s behind with its pulls | 0.29, 0.54; no gain on the whole workload |

## Where it stands

| `small-overload` | Seed 2, before | after | Seed 1002, untuned, with relays that build parity |
|---|---|---|---|
| Busy and useful, while more is asked | 50%, 29% | 67%, 51% | 58%, 44% |
| Useful, of all that was carried | 54% | 77% | 72% |
| Least and median share | 0.04, 0.87 | 0.20, 0.92 | 0.18, 0.87 |
| Senders and recipients under half a share | 39 and 0 | 16 and 0 | 17 and 0 |
| Bytes beyond, p99 | 79% | 16% | 16% |
| All ends after | 2,199 s | 1,623 s | 1,879 s |

Seed 1001, also untuned, did worse: 44% useful, shares of 0.18 and 0.71, 23 senders under half, and 24% beyond.

On real processes a sixth of the workload ran once, on a machine whose cores were all taken by other work. Relays had 127 MB at most and clients 148.
Four of 54 sends had not ended after 12 minutes, so its times confirm nothing.

## The rest of the gap

| Part | Size | How I know |
|---|---|---|
| Senders fill downlinks, not uplinks: three bytes in for two out | at most 67% busy while senders alone ask | arithmetic; the share that the measure calls fair leaves downlinks out |
| The fast relays can't take their part: their disks are full, and a volunteer counts for 9 lots of a stripe | their downlinks are 10 to 45% busy while the 6 Mbit/s ones are at 75 to 100% | counts by class, on a third |
| Lots are whole: three of them on 6 Mbit/s bound a sender to 0.68 of 200 Mbit/s | 32 s of a lone sender's 47 | one trace |
| Its end, with a crawling relay to replace | 15 s of those 47 | the same |
| Carried, but not useful: headers of the other way, resent packets, audits, spares, repair of the faults | 14 to 16 points | not split further; a quarter of the audits changed nothing measurable |
| While recipients fill the uplinks | 91 to 94% busy, 76 to 84% useful | windows of 20 s |

Over a whole run space binds, not time. Slow users hold the disks for about 6,100 GB·s, so 8 GB need 760 s where the uplinks need 500. No
order of admission can then keep more than two thirds of the uplink busy. It would take a sender that knows its own rate before it places,
so that slow ones leave the fast relays' disks to others.

## Needless mends

A keeper that reaches half of the relays took the others for gone. It ordered the same copies for ever, and each mender audited three holders to find them needless.

| Rule | Needless mends in a run of `small` |
|---|---|
| None | 5,700 (seeds 1 and 2) |
| With a quarter of its contacts silent but on the roster, it counts those that most fellows name for the due lots | 1,300 to 1,500 |
| **It copies all that the fellows know first** | 440 (seeds 1001 and 1002) |

The first rule failed where the unreachable holders had never announced to that keeper. I believe most of the rest are for lots of a half-hidden holder, which get a
fourth copy once a mender can't reach it either. This is the one place where relays' word holds repair back for longer than a period. It takes the keeper's own evidence, the roster
and most of the fellows who answer, and the other keepers are not held back. A keeper that reaches no fellow still orders in vain.
