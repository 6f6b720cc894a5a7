# Judging the relay, and not each of its copies

## The problem

After [the first work on slow holders](slow-holders.md), 38 of 90 modelled sends still took over 1.02 times their need plus 10 s while a twentieth of the relays slowed to a tenth. So did every send of ten minutes.
`long-double` had a worst send of 1.034 against a goal of 1.015, and `jam-throttled` dropped more sound relays than the release b613c1b.

Below, a send's **overrun** is its seconds beyond 1.02 times its need, and a **miss** is an overrun of over 10 s. **Drops** are the copies and puts that a send takes from relays that have no fault.
All figures are modelled, on seeds that I tuned on. [The performance page](figures-up-to-f6dab36.md#while-holders-slow-down) has those of fresh seeds.

## Where the seconds went

| Mean seconds of a send | Start | Idle link | Own parity | Other bytes | After the last byte | Allowed |
|---|---|---|---|---|---|---|
| `slow-holders`, seeds 4 to 6 | 0.9 | 6.3 | 2.8 | 4.0 | 2.2 | 10.4 to 13 |
| `slow-holders-long`, seed 1 | 0.3 | 63.0 | 16.2 | 8.0 | 2.6 | 22 |
| `long-short --load 2`, seed 1 | 0.6 | 6.1 | 7.2 | 2.3 | 0.8 | |
| `jam-throttled`, seed 1 | 1.3 | 26.2 | 5.9 | 10.0 | 2.4 | |

The bound is close for the slowest senders. One with 2 Mbit/s and 25 MB uploaded 2.0 MB more than its package, which takes 8.3 s. That was 0.61 MB of parity, 0.46 of handshakes, TLS and calls, 0.36 put twice, 0.34 of frames and 0.24 of padding.
With 1.7 s to start and 1.5 s of small packets, and nothing put twice, it has used 10 of its 12 s before any holder is slow.

I printed each send's slowest lots every two seconds, and counted the reasons for drops.

| Cause | What it did |
|---|---|
| A slowed relay was found three times, each after the last | The sender fed it, which restarted its clock. Then one lot got a spare. Then it was slow in the roll call, and its other lots got spares. Each step took 3 to 4 s with an idle link |
| Pieces of 1 MiB usually wait 10 s, which counted as a jam | A holder with none of 13 rows was not late. The sender fed it until its pieces filled the memory |
| A flow went on to every lot and row of its peer | A holder of 4 Mbit/s that once took a piece became the lot's first holder |
| No parity was built in the last 60 to 100 s | That cost 5 to 9 s |
| One slow proof earned spares for all of a relay's lots | That was 337 lots in `jam-throttled`, where 470 copies were moved in all |
| Acks and pongs wait in busy uplinks | A sender of 12 Mbit/s kept eight flows, and saw no gap. It ran 1.6% under its link, of which bytes explain half |

## The design

- **A relay holds a row up** if the row waits for it alone for twice the usual wait: nobody gets it from that relay, or the relay lacks it though another got it. In a jam the limit is three times the usual wait, and [the relay must be far behind](#half-an-hour-showed-what-five-minutes-did-not).
- **Two hold-ups cost a relay all the lots that it is filling.** The spares catch up while the sender's link is busy, so they cost the user nothing.
- **A row that it passes on promptly clears its count**, and nobody loses lots while more than an eighth of the relays hold rows up.

This replaced the rule for trailing, its slack, and the patience that shrank with each strike. The limit is a multiple of the usual wait, so it works for any size of piece.
A slow proof still never counts, and the limits on proofs, the age of receipts and the weights of placement are unchanged.

## Each change

The changes were measured in the order made. Single runs differ by about a third in their misses and by 4 s in a long send, so only large steps count.

| `slow-holders` | Seeds | Misses before | After |
|---|---|---|---|
| A holder that is to blame is not fed, and feeding does not restart its clock | 1, 2 | 17 of 60 | 5 |
| Less patience in the last 10 s | 1, 2 | 5 of 60 | 4, and the median falls by 0.6 s |
| Two hold-ups cost all lots, and rows that only slow holders have are put again | 3 | 16 of 30 | 8 |
| Pieces don't enter at a much slower holder; measured with the passing times below | 3 | 14 of 30 | 8 |
| All of it, without the old rule for trailing | 1 to 3 | | 12 of 90 |

| `slow-holders-long` | Seed | Overrun before | After |
|---|---|---|---|
| A holder can be behind although waits are long (first as "three rows behind") | 1 | 78 | 23 |
| A builder gets six usual waits, not two, before its work is thrown away, and lagging holders are borne longer | 1 | 23 | 22 |
| Pieces don't enter at a much slower holder, with the passing times | 1 | 22 | 15 |
| Builders slower than the sender work until 10 s before they would be late: 92% built, not 79% | 2 | 16 | 13 |
| The rule for hold-ups in place of the others | 2 | 13 | 10 |

| `jam-throttled`, seed 1 | Median and worst stretch | Drops |
|---|---|---|
| Before | 1.35, 3.07 | 5.4 |
| A slow proof is asked for again, and nobody trails at the end of a jam | 1.27, 2.67 | 2.0 |
| Hold-ups at twice the usual wait, with no guard against a jam | 1.36, 3.96 | 8.8 |
| With both guards, at 1.5 times | 1.31, 2.96 | 3.5 |
| At twice, as chosen. `slow-holders` had 12 misses for 9 | 1.26, 2.72 | 2.8 |

| `long-short --load 2`, seed 1: median and worst stretch | Sends | Receives |
|---|---|---|
| Before, two runs | 1.057, 1.072; 1.054, 1.073 | 1.012, 1.029; 1.009, 1.016 |
| Parity of large pieces is built to the last row but one, and slow links get six more flows among busy holders | 1.049, 1.055 | 1.028, 1.049 |
| That row's copies also wait for an outbound-only holder, if rows take over 6 s | 1.043, 1.059 | 1.017, 1.032 |

More flows alone took the idle time in a send's first two minutes from 0.9 s to none.
**The receives pay about 2 s for the senders' 3.** They lose it while all eight sends are in their last rows, when copies and builders' inputs come from the reachable relays.

## Half an hour showed what five minutes did not

I tuned on `long-short --load 2`, where a send moved no copy of a sound relay. In `long-double` more relays leave, the reachable uplinks are 96% busy and not 92%, and the rules of commit 12cd199b moved 20 to 44 copies a send.
I took that for the cause of their stretch, since a spare is always a reachable relay. Since commit 8347e5f9 a hold-up counts in a jam only if the relay lacks four rows or more, and half of those that others have got.

| Seeds 9201 to 9203 | 12cd199b | 8347e5f9, which also has other changes to the scheduler |
|---|---|---|
| `long-double`: copies moved for each send | 44, 20, 26 | 39, 18, 34 |
| Its worst sends | 1.052, 1.027, 1.044 | 1.051, 1.029, 1.053 |
| Its worst receives | 1.055, 1.026, 1.037 | 1.050, 1.027, 1.029 |
| `slow-holders`: misses; worst overrun | 18 of 90; 15 | 18; 23 |
| `slow-holders-long`: median and worst overrun | 10.7, 12.7 | 14.5, 17.6 |
| `jam-throttled`: median and worst stretch; drops | 1.30, 4.01; 3.7 | 1.37, 3.70; 3.3 |

**That guess was wrong twice.** The stricter rule hardly lowered the moves, so sound holders do fall that far behind, or another of this page's changes moves them. [A later trace](double-load.md#where-the-seconds-went) found the cause.
Nor do the moves explain the stretch. The commit before all this work moved no copy on seed 9201, and had a worst send of 1.051 and a worst receive of 1.057.
So `long-double` has gained nothing. Its faster senders lose 18 to 46 s to their own parity, 13 to 32 s to other bytes and 14 to 21 s to an idle link, where the goal allows 27 s in all.
Its work needs about 83% of the reachable uplink before any relay leaves. Relays resend what recipients' full links lose, which may be most of the rest.

## What lost

| Tried | What happened |
|---|---|
| Each relay's measured time to pass a row on, as a cost in the choice of entry | It seemed to gain, but the gain was that of the rule beside it: without it `slow-holders` had 6 misses for 7. In a jam it sent pieces to slow relays that had not been measured yet: 1.51, 3.98 and 8.7 drops |
| Multiplying a busy upload's flows, as a download's are | At 100 Mbit/s there were more flows than lots, and the overrun was 23 s in both runs. Six more flows are enough on a slow link, and harmless on a fast one |
| Feeding a row once three later ones have spread | A send called off 3 puts and not 1 in `long-short --load 2`, and was no quicker |
| Placement that gives no lot two slow reachable holders | The worst overruns were 19, 14 and 11 s, against 18, 15 and 13. That is no clear gain |
| No hold-ups at all once the usual wait passes 3 s | It turned the rule off on the hard seeds, and the jam did not need it |
| Building parity of small pieces while the usual wait is up to 6 s | 60% built for 44% on seeds 4 and 5, and the idle link took the gain back |
| Hold-ups with no least wait | Relays on one busy machine lost 6 copies a send |

I had guessed that outbound-only relays did too little in `long-double`. They already give 96% of the copies and 98% of the inputs that they can.

## On real processes

The lab of commit 98c1d4d6 played `slow-holders-short` with its own program and with the release, both at the same time on one 32-core virtual machine. Cells are the median and the worst overrun in seconds, and how many of the ten sends were over 10 s.

| Seed | Commit 98c1d4d6 | b613c1b | CPU-seconds lost to the host's other guests, in about 220 s |
|---|---|---|---|
| 9601 | 18.1, 67.3; 9 | 28.3, 77.3; 10 | 3,572 |
| 9602 | 5.3, 13.1; 1 | 12.1, 37.3; 6 | 1,525 |
| 9603 | 6.2, 11.5; 2 | 8.9, 18.4; 5 | 547 |

No promise was broken. The new program is ahead on each seed, and misses the goal on each. During the first run the machine lost half of its processor time, which is the likely reason why both were so slow. That seed was not run again.

## What is left

- **Seeds differ more than rules do.** On seeds 4 to 6, which I looked at late, the misses only fell from 48 of 90 to about 45, though the worst overrun fell from 98 s to about 30. In two of them fast relays slow down and the load is higher.
  The usual wait is then 4 to 5 s, under half of the parity is built, and the median send misses. The fastest relays are still 60% idle, since placement gives them no more lots than those with a third of their link. That bound is against colluders, and stays.
- A builder gives a row up after 30 s without an input. That happened to up to 8 of 111 rows in `slow-holders-long`, and another builder then pulls the whole row again.
