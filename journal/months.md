# Admission over whole months

The problem: the goals for [admission](admission.md#measured-churn) are for a month on 2,000 relays, and no run had passed 11 days. Two goals were missed narrowly: the fill, and repair where leavers return.

## The runs

Each is `batonlab sim --stand-in --outages=false --for 30d --seed 1001` with the flags below. The relays can **bear** their usable capacity at the true churn.
Figures are means of the whole run, with the range of the daily means. A stripe can spare 6 lots.

| Run | Flags | Commit |
|---|---|---|
| 10% | `--empty --churn 0.1 --deliveries 230 --tick 4m --coarse 16` | a9b771c |
| 15% | `--empty --churn 0.15 --deliveries 160 --tick 3m --coarse 16` | a9b771c |
| 25% | `--empty --churn 0.25 --deliveries 100 --tick 2m --coarse 8` | a9b771c |
| 5%, then doubled | `--deliveries 380 --tick 4m --coarse 16 --doubles-at 30d --for 37d` | a9b771c |
| Heavy tail | `--shape 0.5 --returns 0.7 --history 45d --deliveries 480 --tick 5m --coarse 32` | c42183f |

| Run | Lost | Worst stripe | Promised | Of what they can bear | Repair an hour |
|---|---|---|---|---|---|
| 10% | 0 | 3 | 0.97 PB | 77% (74 to 82) | 9.6% |
| 15% | 0 | 3 | 0.64 PB | 76% (73 to 82) | 14.7% |
| 25% | 0 | 3 | 0.38 PB | 76% (71 to 82) | 24.8% |
| 5% | 0 | 2 | 1.64 PB | 85.8% without the largest volunteer (84.5 to 89.5) | 4.7% |
| Then 10% | 0 | 4 | falls to 0.98 PB in two days | 113% on the first day | 10% |
| Heavy tail, seeds 1001 and 1003 | 0 | 1 | 1.93 and 1.92 PB | | 1.86% in both (1.4 to 2.6) |

The first four were not repeated after the two changes for the heavy tail. Under the earlier rule for surplus they dropped under 1% as many bytes as they repaired.

Commit 085daf7 puts the admission of 3108eda into this simulator: a life of 20 hours, 85%, reported use, its brake, and no trimming. It keeps today's line and today's repair.
On the heavy tail it promises 1.44 PB in both seeds, with 1.47% and 1.52% of repair. So today's rules admit 1.34 times as much.
Offered 300 deliveries, it loses the first after 18 hours at 15%, and 192 by hour 55. At 25% it loses the first after 6 hours. At 15% with 160 deliveries it lost none in three days. It was not run at 10%.

## Doubled churn is the closest call

Nothing takes a promise back, so the network is overfull until deliveries end. Seed 1002 had nearly the final rules (a longest life of 29 hours), and `--history 30d --doubles-at 12d --for 16d`.
Few deliveries ended in the day after. It lost none, but **a stripe had 6 lots without a copy**, and one more is a loss.

Most of that is the coarse lots: at 16 times the size a rebuild moves 256 GB. At 3723532, `--deliveries 380 --history 30d --doubles-at 2h --for 26h --seed 1002` starts full, and is still at 118% of what the relays can bear at its end.

| Lots | Lost | Worst stripe |
|---|---|---|
| `--coarse 16 --tick 4m`, stopped after 23 hours | 0 | 6 |
| `--coarse 4 --tick 1m` | 0 | 1 |

That is one seed. The higher fill does cost some of that margin. The first row again on seeds 1002 to 1004, with the final rules, each stopped after 20 to 23 hours:

| Limit | Lost | Worst stripe | Lots that lost their last copy |
|---|---|---|---|
| 90% | 0 | 3, 4, 5 | 790, 1,136, 1,990 |
| 92% (kept) | 0 | 6, 5, 5 | 1,252, 1,723, 2,273 |

It was kept because nothing was lost, and lots nearer their true size leave a far wider margin. A loss with true lots would be the reason to go back.

## How full

The first guess was the room that is left and held for large offers. It was wrong: what is promised already stood above the limit's mean, since it follows the limit's peaks.
Of the 90%, the limit lost about 1.5 points to a life that is measured at 5.14% an hour, by arithmetic. The other 4.8 are the cut on the largest 2% of the volunteers, which here hits honest groups of ten relays.

| Design | Limit | Promised, without the largest volunteer |
|---|---|---|
| 90%; second half of 12 days with `--keepers 0`, seeds 1 and 2 | 83.7, 83.6% | 84.8, 84.7% |
| An invite leaves an even share at most (e75e0cc); the same runs | 83.7, 83.6% | 85.1, 85.2% |
| **95% less one over the root of the number of volunteers, and at least 90%**; the month above | 85.9% | 85.8% |

The second design gains 0.4 points, and its first days were under 84%. Easing the cut was not built: it is what bounds liars with several relays each.
A higher percentage for all would have eaten the slack that small networks need. Half of the free tenth is for volunteers who leave before others join, and that evens out among many. Up to 400 volunteers nothing changes.

## Repair where leavers return

Of 2.19% an hour, 1.67 went to lots whose holder was only away, 0.45 to holders that left, and 0.06 to copies that don't count. Those first copies become surplus, and full relays dropped 0.85% of the promise each hour.
What a relay frees it soon fills again, so it traded a copy that saves the next repair for one that could have gone elsewhere.

| Design; second half of 12 days, seed 1 | Limit | Promised | Repair an hour |
|---|---|---|---|
| Trim at 85% | 90% | 1.97 PB | 2.19% |
| Trim at 98%. It would starve uploads in a small network, since they can't use a relay's last 5% | 90% | 1.95 PB | 2.00% |
| Trim at 94%, and a life of 28 hours at most | 92% | 1.85 PB | 2.08% |
| Trim at 98% while most volunteers have space (eabf931) | 92% | 2.02 PB | 2.30% |
| **No trimming while most volunteers have space** (3bd618b) | 92% | 2.03 PB | 2.12% |

The second and third rows changed only those constants. Admissions and churn share a random source, so each row has its own trace, and differences of 0.1 may be chance.

The winner alone gave 2.00 PB and 2.02% over a month. The rest comes from admitting less: a longest life of 29 hours gave 1.85 PB and 1.72% over 11 days, which is under 1.3 times the old rules. So it is 31 hours.
That choice was made on seeds 1001 and 1002; seed 1003 was not used for it.

The cost: fast relays stay full, so more copies go to slow ones. The p99 of a fetch is 30 to 39 minutes at these lot sizes, against 30 with trimming at 85% and 15 under the old rules.
A delivery that is kept to named volunteers may find them full of surplus that will not yield. Regions are judged each on its own, so that can't happen to them.

On 70 real relays of one region, a full relay kept all of its 68 lots. Once 12 others were full too, it dropped to 7, and the package arrived.
