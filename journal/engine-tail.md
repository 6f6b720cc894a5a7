# Where a sender's seconds go

## The problem

On real processes senders had a median stretch of 1.21 from 60 s and 1.36 at 20 s, and a p99 of up to 1.57 and 2.2. On a loaded
machine with no fault they uploaded 1.123 times the package, where the tests allow 1.12. [The upload machine](engine-upload.md) has the design that this builds on.

## Method

I split each wait into the start (to the first Ack), the idle link, and the tail (last Ack to "safe"), and each send's bytes into padding,
pieces put again, and all else. Figures are from the seeded host, on the relays and faults of `small` with no recipients and a few of its senders:
*slow* has those of 2 to 20 Mbit/s, *fast* those of 50 to 200, and *mixed* one of each. Tuning used seeds 1 to 24. Cells are p50, p90 and the worst, for sends of 20 s.
Rows compare only within a table, and differences under 0.01 at the median or 0.03 at p90 are noise.

## Bytes that are put twice

I suspected the rule for withheld rows. On two cores beside six busy loops it fired in none of 8 real sends, and 2 of them failed their test all the same.
The scheduler's races had put 1.5 to 1.9% again: its budget was 3.75% for "overdue" work, and a relay that waits for a core is overdue.
The scenario `send-busy-machine` stops each of 8 relays for half of the time. It showed three more ways:

| Step | Seeds over 1% | Worst |
|---|---|---|
| Before | 17 of 20 | 6.8% |
| A put that is raced is charged in full and at once, to a budget of 1% | 12 of 20 | 5.1% |
| Withheld rows draw on the same budget, and a holder is not dismissed while a piece is on its way to it | 1 of 20 | 1.3% |
| A spare gets no piece before it has answered its reservation, which a put on another flow could pass | 0 of 30 | 0.9% |

The same 12 real sends then passed. The budget ends where a holder has failed: it is down, a span is 10 s old, or two holders have waited
for one row 2 s longer than a new holder would take.

A hard budget is only as good as the guesses that spend it. At first, flows that had lost a packet in the sender's own queue used it up, and a relay
that then froze cost 10 s in place of 2. So a put to a peer that still answers is raced only once the link has room, and from half of the budget.

"Failed" first meant that a relay had passed on nothing at all. A holder that only some others could reach never met that, and its lot stood still for 10 s.

## Fewer guesses: enter near

The old sender entered each piece at the nearest holder, and the new scheduler had lost that. It chose by declared uplink, so it needed a hundred far
flows, which overran its queue and then looked late.

| Mixed, 6 seeds | Stretch | Put again |
|---|---|---|
| By uplink | 1.257, 1.390, 1.479 | 0.6% |
| By three round trips and the time to pass the piece on, with a quarter of the flows where holders are near | 1.233, 1.349, 1.435 | about 0 |

In the scheduler's own rig, 500 MB at 200 Mbit/s among unequal relays went from 1.8 s over the link's time to 0.55 s.

A quarter was too few. It was tuned with the near relays to itself, and in the whole workload senders of 200 Mbit/s idled for 5 s, one for 18.
With seven senders starting together, a quarter gave 1.154, 1.324, half 1.139, 1.272, and three quarters 1.147, 1.264. It is half, which cost 0.01 on quiet relays.

| Also tried | Result |
|---|---|
| Never enter at a holder that costs twice the best | A piece waited for ever for a best holder that had no flow. |
| Wait for the best holder while it is busy | 200 Mbit/s: 1.26 against 1.20. The link idled. |
| Cap a declared uplink at four times the measured rate | No change among seven senders. |
| Stay with a lot's last entry, whose flows to the others are warm | Fast: 1.163, 1.252 against 1.148, 1.238. |
| A flow that ends a piece takes no new one that enters better elsewhere (kept) | No faster, but healthy sends kept too many copies in 0 of 18 seeds against 3. |

## Holders that others can't reach

A relay now says in its `Have` that none of its fellows follows it, and gets no pieces then. `send-half-hidden` went from 8.8% put again to 1 to 2%,
and passes on 20 seeds. The old rule for doubtful holders had hardly worked: it spared all rows that were already encoded, which in a small package is every row.

Doubt also needs grades. The others were late for want of the hidden holder's rows, so all were doubtful, and the nearest got ten rows: the hidden one.

## Stuck on the sender's own link

At 2 Mbit/s a piece can take longer than the standstill, and at 20 kB/s so do the reservations. Holders that only waited for the sender were
replaced, and their rows put again. That was the 5 to 9% of sends over 5 minutes. Nor is anyone judged while the roll call is handed in:
with the changes above, one send in six at 20 kB/s never ended, as new holders' bytes held up the very call that made them look late.

## The tail

| Fast, 18 to 24 seeds, before relays built parity | Stretch | Tail: mean, worst |
|---|---|---|
| Before | 1.224, 1.296, 1.427 | 1.55, 5.1 s |
| Late spares pass over the thinnest relays, and a silent roll call gets a spare in half the time | 1.226, 1.280, 1.424 | 1.48, 4.4 s |
| Also: each lot gets one holder before any gets two, and lots with thin holders end first | 1.213, 1.254, 1.340 | 1.22, 3.2 s |

Picking lot by lot had left the last lots three thin holders. Once relays built parity, sending thin lots first in all of the last four rows gave
a worst of 1.35, in the last row alone 1.25, and not at all 1.41. Allowing a spare the time for slow start saved some copies, and cost 0.3 s of the mean tail.

Not built: a fourth holder that may not sign. It would hide the 2 to 4 s in which a thin relay refills a lot, and have the relays upload half as much again.

## Slow links

At 2 Mbit/s a send of 20 s is 5 MB, and the fixed bytes are 15% of that: the roll call to 13 nodes is 345 kB, the roots 144, the grant 114 and handshakes 80.

| Slow, 12 seeds: the median at | 2 Mbit/s | 5 Mbit/s | |
|---|---|---|---|
| Before | 1.370 | 1.267 | |
| Smaller pieces, which pad less | 1.341 | 1.257 | |
| Also: roots only to the holders that get pieces, and from them to the others | 1.348 | 1.251 | no: it saved 0.3% and cost a round trip |
| Or: the receipts to three keepers, not eight | 1.320 | 1.239 | modelled only: the others would have to fetch them |
| Smaller pieces, and relays build parity | 1.308 | 1.205 | |
| The same with three or four rows, so that there are rows to build | 1.281 | 1.186 | **kept** |

Small pieces take more disk, since each fills whole blocks. So they are only for packages of a few rows, and a quota's free part rose from 4 to 6 MB.

## One megabyte

Dialling a small send's flows during admission took the model from 10.7 round trips to 9.1. On real processes five of 17 pieces were then put twice:
they passed the reservation on another connection, and were refused. **The model keeps the order in which a node's connections were written, and real
kernels and goroutines don't.** Those flows now wait for the relay's answer, which gives 9.7. Handing a whole piece to one socket instead gave 10.3.

## The roll call to three keepers

A lookup asks the first three keepers, so only those now get the roll call. The others have the holders' announcements, and copy a fellow if those leave a lot short.
The slow senders of `small` alone, 18 sends of 20 s on each link: the mean fell from 1.293 to 1.270 at 2 Mbit/s, and from 1.206 to 1.186 at 5.

I left the other fixed bytes. Every record node must count the roll call before it votes, and every holder must check the grant and the signed roots.
Less of either needs other signed statements, or a round trip that fast links would pay for.

## Slowed holders

One send of a minute lost 18 s. A holder was stuck, a spare lacked a row that had been out for 0.1 s, and so "two waited in vain".
The sound holders were taken for hoarders, and the last rows went to the stuck one. Three mistakes were behind this and its like:

- A row counted as awaited from the holder's last gain, and not from when it came out.
- A row that had gone from one holder to another could still count as withheld. Two crawling holders then outvoted all the others.
- A holder waited for pieces that it had itself acknowledged. With one copy and a slow disk, that blamed it in every run.

My first cure had rows age for half of a fresh attempt. Where all relays hoard, that time grows with the wait, and the send never ended. It is now 2 s at most.

The worst "idle" times were no idle flows either. The link was full to the last row, and then three pieces trickled to one slowed relay for 15 s:
each span was young, so the put had never "failed", and the budget for guesses was gone. Now a put has failed once it has taken 2 s longer than another holder would, and will again.

| `send-crawling-entries`, 16 seeds | Mean | The worst three |
|---|---|---|
| Before | 1.664 | 1.83, 2.66, 3.26 |
| New rows blame nobody, and a crawling put goes elsewhere | 1.480 | 1.54, 1.63, 3.74 |
| Also: nor do rows that were passed on (**kept**) | 1.320 | 1.53, 1.54, 1.58 |
| Also: a lot whose puts are late may enter at suspected holders | 1.314 | 1.54, 1.55, 1.58 |

## Fast senders at the peak

The relays and the crowd of `small`, with four sends of 20 s at 50 to 200 Mbit/s and all the faults during the crowd's download. Seeds 1 to 8, the 16 sends at 200 Mbit/s:

| | Mean | p90 | Worst | Bytes |
|---|---|---|---|---|
| Before | 1.346 | 1.55 | 1.75 | 1.063 |
| New rows blame nobody, and a crawling put goes elsewhere | 1.297 | 1.44 | 1.49 | 1.058 |
| The same, with the budget for failures whenever the link has room | 1.306 | 1.48 | 1.49 | 1.063 |
| The same, with the sender's own parity | 1.263 | 1.34 | 1.35 | 1.106 |
| Builders need twice the headroom in sends under 30 s | 1.301 | 1.37 | 1.43 | 1.103 |
| Four times | 1.265 | 1.34 | 1.35 | 1.106 |
| Four times, in the last 10 s of any send (**kept**) | 1.262 | 1.33 | 1.35 | 1.079 |

So backing off when builders decline had not been enough: by then the rows that matter have their builders. On seeds 9 to 16 the kept rule had a median of 1.238 against
1.248 with own parity, but a mean of 1.289 against 1.259, from one send at 1.78. In it three holders went on pulling a row from a crawling fellow, while two others had it.
Letting such a pull change its holder outside the budget gained nothing that 16 seeds could show: 1.260 against 1.257 here, and 1.306 against 1.320 with crawling entries. It was not kept.

With all that was kept, seeds 1 to 16 give a mean of 1.257 and a worst of 1.37. Own parity gave 1.261 and 1.37, and the program before 1.324 and 1.75.

| All of `small`, seeds 1 to 4: p50, p90, worst | Before | With the last three sections |
|---|---|---|
| About 20 s, 84 sends | 1.208, 1.312, 1.502 | 1.199, 1.290, 1.455 |
| 60 s or more, 104 sends | 1.066, 1.100, 1.161 | 1.063, 1.105, 1.140 |
| Parity that relays built | 80% | 72% |

The three worst short sends are still at 200 Mbit/s. I have not read their traces.

## Where it stands

The whole of `small`, on the seeded host, before the last three sections. "Now" includes parity that relays build, which is most of the gain. Seeds 1004 to 1006 were not tuned to.

| | Before, seeds 1 to 3 | Now, seeds 1004 to 1006 | Goal at p99 |
|---|---|---|---|
| 20 to 60 s, 84 sends | 1.275, 1.376, 1.479 | 1.203, 1.294, 1.412 | 1.25 |
| 60 s or more, 78 sends | 1.169, 1.211, 1.233 | 1.064, 1.126, 1.171 | 1.15 |

Both goals are missed. From 60 s only senders at 2 Mbit/s miss; the worst of the others is 1.126. The means of the short sends, part by part:

| Mbit/s | Median | Start, idle and tail, s | Padding | Parity and pieces put again | Other bytes |
|---|---|---|---|---|---|
| 2 | 1.297 | 1.7 | 2.3% | 3.4% | 16.7% |
| 5 | 1.231 | 2.5 | 1.7% | 3.1% | 6.9% |
| 20 | 1.143 | 2.8 | 0.7% | 2.6% | 2.1% |
| 200 | 1.224 | 3.7 | 0.2% | 4.5% | 0.6% |

Admission and the certificate take 1.3 to 1.5 s from a far region, whatever the link. On slow links the rest is the roll call, the roots and the grant. On fast ones it is
thin, busy relays, whose last pieces need up to 3 s to spread.

Real processes ran only on a shared machine with a load of 45 to 260. With 2% loss, 2 GB got 91% and 77% of the link with BBR (the second at the higher load), and 85% with CUBIC; the model
gives 91 and 90. One megabyte took 9.9 to 11.3 round trips. One more real cost is not in the model: a source that was written just before the send
is read again before the end, at about 1.4 GB a second, and no row can be encoded again meanwhile.

## A busy machine is no failed holder

On a busy machine one send in some hundreds still put 3% again. That is the size of the budget for holders that have failed, so I guessed at a relay that
waits 2 s for a core, and gave a holder within 4 ms ten seconds. The guess was wrong: the next such send took 1.25 s in all.

Busy loops never brought it about (32 runs, at most 1.112 times the package). Stopping every process at random for up to 0.6 s did, the sender included.
I then logged the caller of every restarted put. Most came from no budget at all. A doubted holder keeps only the puts that are under way, and a put
stopped counting as that when its Have came. The Have and the Ack travel on different connections, so after a pause the Have can be read first. The put
was then taken from a holder that had the piece, and given to another.

| 100 MB to 8 relays, with such stops | Runs | The worst three |
|---|---|---|
| Before | 40 | 1.137, 1.143, 1.173 |
| A put lasts until both its Ack and its Have | 72 | 1.117, 1.117, 1.118 |

That left 0.002 to the promised 1.12, so the budget for guesses went from 1% to 0.75%. The seeded host had missed the bug because it kept the order of a node's connections.

Relays that stop altogether are another matter. With 2 to 6 of 8 stopped for 3 s on
loopback, they were down, all that only they had was put again, and a send of 300 MB moved 1.10 to 1.47 times that.

## On real processes, before and after

The engine as first built (abd3446) on seed 1001, as median and worst, beside 3108eda and beside today's (9831f8a). The hundred machines had two cores for the first two,
which were 78% and 58% busy, and four for the last.

| | `small`: 3108eda | abd3446 | 9831f8a | `machines`: 3108eda | abd3446 | 9831f8a |
|---|---|---|---|---|---|---|
| Senders, 20 s | 1.42, 2.16 | 1.36, 2.24 | 1.29, 1.82 | 1.33, 2.86 | 1.38, 2.00 | 1.25, 1.55 |
| Senders, 60 s or more | 1.23, 1.57 | 1.21, 1.27 | 1.11, 1.20 | 1.17, 1.92 | 1.22, 1.57 | 1.10, 1.20 |
| Recipients, 20 s | 1.14, 1.48 | 1.10, 1.26 | 1.06, 1.20 | 1.13, 1.50 | 1.09, 1.29 | 1.07, 1.17 |
| Recipients, 60 s or more | 1.07; 5 unfinished | 1.03, 1.06 | 1.03, 1.07 | 1.05; 8 unfinished | 1.03, 1.11 | 1.03, 1.07 |

The worst short send is one of 200 Mbit/s in every run, real or modelled. [What real processes pay](real-costs.md) goes on from there.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

These are of commit 9831f8a. Each cell is the median and the 99th percentile; real runs are one each.

| | `machines`, 1001 | `small`, 1001 | `small`, 1002 | The same at 3108eda | `small` from seeds 1001 to 1006 |
|---|---|---|---|---|---|
| Senders, 20 s | 1.25, 1.55 | 1.29, 1.82 | 1.27, 1.60 | 1.60, 2.10 | 1.21, 1.59 |
| Senders, 60 s or more | 1.10, 1.20 | 1.11, 1.20 | 1.11, 1.32 | 1.26, 1.56 | 1.07, 1.17 |
| Senders, 5 minutes | 1.04, 1.06 | 1.05, 1.07 | 1.04, 1.28 | 1.15, 1.22 | 1.04, 1.07 |
| Recipients, 20 s | 1.07, 1.17 | 1.06, 1.20 | 1.07, 1.15 | 1.14, 1.42 | 1.04, 1.15 |
| Recipients, 60 s or more | 1.03, 1.07 | 1.03, 1.07 | 1.03, 1.07 | 1.06; 6 unfinished | 1.01, 1.05 |
| Recipients, 5 minutes | 1.02, 1.04 | 1.02, 1.03 | 1.02, 1.03 | 1.27; 3 unfinished | 1.01, 1.02 |
| Bytes beyond the package, senders of 60 s or more | 3.2%, 8.4% | 3.4%, 9.2% | 3.8%, 9.4% | 12%, 21% | 2.5%, 6.9% |
| The same, such recipients | 1.5%, 4.1% | 1.4%, 3.7% | 1.6%, 4.7% | 2.4%, 121% | 0.8%, 2.6% |
| Most memory of a client and a relay, MB | 418, 252 | 416, 241 | 385, 222 | 369, 204 | |
| Cores busy in a machine's busiest 10 s: median, most | 46%, 78% | 68%, 91% | 67%, 91% | 67%, 92% | |

In `small-cut` a third of the relays are cut off for 40 s at the peak.

| | Real, seed 1001 | At 3108eda | From seeds 1001 and 1002 | Goal at p99 |
|---|---|---|---|---|
| Recipients, 60 s or more | 1.03, 1.39 | 1.11; 5 unfinished | 1.02, 1.08 | 1.15, for those who can reach a copy |
| Senders, 60 s or more | 1.16, 1.98 | 2.09, 3.76 | 1.12, 1.69 | |

The real rig counts every recipient, also one whose lots had no holder in reach.
