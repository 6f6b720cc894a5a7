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

## Queued or stuck?

On real processes 17 of 54 sends had not ended after 25 minutes, and from seeds the whole workload needs up to 32. To see a run to its end on four cores
I shrank it in a private build of `batonlab play`, to the first 20 relays and one relay fault. Users' links were a third, and packages a ninth.
On seed 1 all ended after 618 s, and from the seed after 524. So those sends were most likely queued.

But with all links a third of that again, so that the slowest relays had 1 Mbit/s, the network collapsed, and from seeds it did not. A dump showed 88 handshakes under way in one relay,
all for keepers' calls. HTTP/1.1 cancels a call by closing its connection, and calls side by side each dial one. So late answers brought handshakes, which made more answers late.
The seeded host models those calls on connections that stay open. Now a relay's calls to another take turns on two connections, which outlast a call that is given up (commit 30a9124).

| Both at once, on four full cores, after 7 minutes | Before | After |
|---|---|---|
| Sends that had ended | 4 | 20; all 54 ended after 1,168 s |
| Connections that a relay had dialled | 8,800 | 1,500 |
| Packets that were resent | 45% | 21% |

HTTP/2 would do the same with one connection, but changes what every server counts as idle. I did not try it.

**One jam is left.** With 60 relays of 1 to 10 Mbit/s, on cores that were 95% busy, 3 sends ended in 6 minutes, and most others stood in their roll calls. Relays fell off the roster 76 times, and every mend failed.
I stopped the run. I believe that audits fill the slowest keepers' links: the workload's timers run ten times as fast, so one delivery's audits bring a keeper 0.5 Mbit/s, and one that fails is soon repeated.
At the default timers that is a link of 100 kbit/s. Keepers are chosen without regard to their links.

## Extra bytes

| Cause | Size | Now |
|---|---|---|
| A sender in line repeated its offer every 2 s | about 7% of a package of 24 MB, after 12 minutes | It pauses for an eighth of its wait, and 20 s at most |
| A recipient gave up a rebuild whenever the late holder seemed well, and began again 0.5 s later | parity fetched three times over, 23% of a package | The holder must seem well for 2 s. In a test with a holder that serves in bursts, 15.5 s in place of 24.6 |
| In a jam a sender takes sound holders for hoarders, and puts their rows again | over 50% of one package, in 2 of about 80 runs; I traced one | Not mended |

I first blamed repeated pieces, which were 3 points of a sender's 15. Such a sender also never trusts those holders again: one fed its last two lots through a crawling spare for 135 s.
Trusting them after 30 s cut that send from 315 s to 128, but made 4 of 10 sends among relays that hoarded for 25 s slower, and I left it out. A spare beyond the budget for the last 8 lots changed nothing there.

## Designs for the uplink and the shares

Means over seeds 1 to 6 on a third, or over seeds 1 and 2 where a row says *two*. "Fast" is the mean share of senders of 50 Mbit/s or more. One run's least share varies by 0.05,
and its useful part by 5 points. An *oracle* was given the sender's true link, to see whether measuring it could pay.

| Design | Useful while more is asked | Least share | Fast | All ends after |
|---|---|---|---|---|
| As it was | 42% | 0.17 | 0.40 | 639 s |
| **Lots are dealt in rounds, and an upload leaves only a sixteenth of a fast relay** | 45% | 0.18 | 0.45 | 617 s |
| The same, and a lot moves off a holder that is 10 s behind by its declared link (commit 5ef01c8) | 47% | 0.22 | 0.44 | 596 s |
| In place of moves: lots follow links alone, and no relay builds parity | 46% | 0.21 | 0.43 | 618 s |
| All of those | 49% | 0.23 | 0.46 | 606 s |
| Oracle: slow senders leave the fast relays to others (two) | 42% | 0.19 | | 682 s |
| Oracle: admit while uploads ask under 30% of the downlinks (two) | 56% | 0.10 | | 633 s |
| Both oracles (two) | 45% | 0.17 | | 690 s |

The third and fourth rows also had the spare for the last lots. Their gains are within the noise, and cost code.

- **Knowing its rate does not help a sender.** I was sure that it would. But the slow relays' downlinks are the scarcest thing there is, and with the slow senders on them 50 transfers had under half a share, not 18.
- **Admission by rate flatters the measure.** It leaves fewer seconds in which more is asked, and the crowd's fill most of those. While offers waited, 31% was useful with it and without.
  On the whole workload, used only to let more in, it gave 44%, a least share of 0.05 and 0.10, and no earlier end.
- **Moves by measured delay thrash.** A holder is as often late for its source's sake as for its own. The whole workload made 9,000 moves for 11,000 copies, and ended after 1,900 and 2,400 s.
- **Dealing matters after a wait.** A sender drops its early picks after 10 s in line, and then placed lot by lot. With the fast relays three quarters full, 34% of its lots had no holder above 6 Mbit/s. Now 9% have none.
- Without builders 75% of what is carried is useful, not 71%. But uplinks are seldom what binds, and each sender would upload 9% more.

## Where it stands

`batonlab seeded small-overload`, on untuned seeds, before these changes (commit 64a50e6) and after (94ae13c):

| Seed | 1001 | 1002 | 1003 | 1004 | Goal |
|---|---|---|---|---|---|
| Useful while more is asked | 37%, 48% | 45%, 50% | 40%, 43% | 48%, 56% | 90%: missed |
| Useful while more is asked or an offer waits | 35%, 40% | 37%, 41% | 29%, 30% | 35%, 36% | |
| Least share | 0.16, 0.22 | 0.16, 0.17 | 0.17, 0.26 | 0.12, 0.25 | 0.5: missed |
| Of 147 transfers, under half a share | 46, 40 | 22, 22 | 11, 9 | 14, 14 | |
| Bytes beyond, p99 | 18.5%, 12.5% | 19.9%, 12.7% | 10.9%, 7.0% | 13.2%, 9.1% | 15%: met |
| All ends after, in seconds | 1,914, 1,692 | 1,833, 1,786 | 1,485, 1,410 | 1,607, 1,582 | |

Other changes to the engine lie between those commits. Seeds 1001 and 1002 were run once in between, and 17.8% on the second led me to the recipients' rebuilds, which I then traced on seed 2.

On real processes, with the 20 relays above, one run each. Shares are worked out from the senders' logs. All 147 transfers ended, and every download was right.

| | Seed 1001 (commit 61f98fb) | From the seed | Seed 1002 (94ae13c) | From the seed |
|---|---|---|---|---|
| All ends after | 851 s | 609 s | 770 s | 623 s |
| Useful, over the whole run | 26% | 36% | 28% | 35% |
| Least and median share | 0.07, 0.58 | 0.20, 0.83 | 0.11, 0.65 | 0.21, 0.81 |
| Bytes beyond, the worst from 20 MB | 11.5% | 8.0% | 8.3% | 8.8% |
| Most memory of a relay and a client, MB | 95, 141 | | 86, 134 | |

The runs had about three of their four cores busy, on a machine that other work filled. So the model is too kind by a quarter or more, and I have not split that gap. No real run of the full size has been seen to its end.

## The bound

Over a whole run, what must be carried is fixed. So the least time for the run bounds the useful part, even if every user filled its link and no byte were wasted.

| The least time, in seconds | 1001 | 1002 | 1003 | 1004 |
|---|---|---|---|---|
| By the uplinks | 649 | 632 | 383 | 519 |
| By the downlinks | 588 | 575 | 349 | 472 |
| By the space that may be admitted: each delivery's bytes times its sender's and its slowest recipient's need | 590 | 603 | 621 | 604 |
| By both, for each class of relay, if all deliveries are spread alike | 830 | 831 | 668 | 753 |
| So the useful part is at most | 78% | 76% | 57% | 69% |
| Reached, over the whole run | 38% | 35% | 27% | 33% |

In the fourth row a class takes at most the lesser of what its downlinks carry and what 95% of its disks hold, and the four parts must add up to all. I once wrote that space alone bounds it to two thirds, which
holds on seed 1003 only. To beat the fourth row, placement would have to know how long a delivery will stay, which is up to its recipients.

The two goals also pull apart. That bound keeps the slow relays' downlinks full throughout, with over 40% of every delivery. Half a share for a sender of 200 Mbit/s is 300 Mbit/s into the relays, of their 410 to 730 in all.

## The rest of the gap

Points of the uplink while more is asked, on seeds 1001 and 1002:

| Part | Points | Why |
|---|---|---|
| Useful | 48, 50 | |
| Idle on the 6 fastest relays | 19, 16 | Their disks are 78% full, and a volunteer counts for 9 lots of a stripe. Their downlinks are 27% busy |
| Idle on the other 54 | 16, 17 | Senders put three bytes in for two out, so uploads wait for the slow downlinks, which are 70 to 80% busy on average |
| Pieces for builders, spares, repair and races | 7, 6 | |
| Packets that the receiver's link dropped | 7, 7 | Many flows meet in a queue of 50 ms |
| Audits and other calls | 3, 4 | The timers run ten times as fast |
| Acks for the other way | 1, 1 | |

While offers wait, those who were admitted ask for only 42 to 73% of the uplink, since slow users hold the fast disks.
A lone sender of 200 Mbit/s on the idle network can have 0.68 of its share at most, because lots are whole. It gets about 0.48, and the rest goes to its end.
Below that, a fast sender is admitted when the fast disks are full, and waits for relays of 3 and 6 Mbit/s that others use too.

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

## Repair beside a sender

`roomy-overload` has disks and downlinks of true proportions. After the work on busy relays and [slow holders](slow-holders.md), its useful uplink had fallen from 92% to 58%, and relays sent half as many bytes again.
Keepers left a stripe to its sender for five minutes, which is 30 s with this workload's timers. Among full links the holders need much longer to sign, so keepers ordered the same copies again, over the same links.

Now those five minutes start again with each further copy that the sender has placed, up to a ceiling. A copy that is withdrawn and signed again earns no time.

| Seeds 1001; 1002, one run each | Useful | Relays sent, GB | Worst overrun of a send, s | Surplus signed, for 100 lots | Stored over due | Least share |
|---|---|---|---|---|---|---|
| b613c1b | 92; 92% | 33.9; 35.9 | 454; 598 | | 1.62; 1.99 | 0.14; 0.16 |
| Before this change | 58; 74% | 50.8; 42.8 | 918; 785 | 154; 104 | 1.61; 1.81 | 0.14; 0.16 |
| Any copy earns time, up to 25 minutes | 69% | 42.4 | 738 | 71 | 1.39 | 0.14 |
| Up to an hour | 88; 97% | 34.3; 33.2 | 595; 535 | 1; 19 | 1.08; 1.53 | 0.19; 0.15 |
| **Only the sender's copies earn it, spares included** | 94; 104% | 32.2; 31.0 | 461; 420 | 4; 29 | 2.23; 1.56 | 0.18; 0.17 |

The ceiling was chosen on seed 1001. Two of the measures mislead:

- "Useful" counts every second and third copy, also one that the sender put itself. So it can pass 100%, and it flatters b613c1b, whose senders upload 82 and 116% extra in the median, against 32 and 48% now.
- "Stored" is all that relays hold when the run ends, while "due" leaves out deliveries that are released. This workload releases each as soon as it is received. So that column means nothing.
  The model now takes each delivery's copies at its release, and the very run that gave 2.23 gives **1.05**.

Much of the fault comes from the fast timers. With packages a quarter the size, keepers had 732 lots copied under the old rule, and none with true timers.

The price was that, if a sender vanished before its handoff, one holder that spaced out its signatures could put off all repair of a stripe for an hour.
A model that reviewed the change showed it: a lot whose honest holder had left stayed at one copy. The added time now does not cover a lot that has lost a copy.
Ending the whole stripe's wait would be simpler, but among 60 relays each death touches nearly every stripe. That was reasoned, not run.
What is left is that a copy which was never signed for can be an hour late, in an upload that nobody was promised.

## The least share

**The goal of a third is not met, and every cure below was taken back.** I traced the worst transfers of `roomy-overload` on seed 1001: each holder's rows every 10 s, and the relays' schedulers.
Most are sends of 5 to 25 MB, which need 20 s. Two thirds of their third copies are there after 40 s, and the rest take another minute or two. There are five causes.

| Cause | How it showed | Trial |
|---|---|---|
| A relay that is behind with two uploads gives a new one no credit | Lots with three such holders had no row after a minute | **Credit**: no such rule (commit 087b42aa), or only for 10 s |
| In a jam the sender waits up to 70 s for each row, also at a relay that has slowed or can't reach the others | The last lots were on three such relays | **Impatience**: no jam is assumed once all is put and half of the lots are done, and a stuck holder is fed all its rows |
| A relay's 24 places go to holders that crawl and never run dry, and with each holder the largest lot goes first | 9 to 18 holders had rows on offer and no flow | **Turns**: deliveries take turns by bytes, a holder that crawls gets one flow, and there are 96 places |
| The sender's link is idle while the relays' uplinks are full | | **Feeding**: it then puts the rows that holders have lacked for 10 s. Commit 99b47744 also waits a third of the send's need |
| A download keeps one flow for each 30 kB/s that it gets, and a full relay gives each caller 5 to 15 | Among holders of 10 kB/s it used 0.40 of 2 Mbit/s, with 9 flows | **Flows**: one for each 5 kB/s (commit f875ca5f) |

These are single runs, stopped after 330 s, which flatters them. Runs that differ only a little differ by 0.05 or more, so no small gain here is real.

| Least share | Seed 1001 | Seed 1002 | Cost |
|---|---|---|---|
| As it was, whole runs | 0.18 | 0.17 | |
| Only turns between deliveries, a piece at a time | 0.12 | 0.18 | |
| The same with 96 places | 0.14 | | More flows to one holder only lengthen each one's wait |
| Turns, flows | 0.16 | 0.22 | |
| Feeding, flows | 0.19 | | |
| Impatience, flows | 0.27 | 0.14 | |
| Impatience, flows, turns, credit | 0.28 | 0.32 | |
| Impatience, flows, feeding, credit | 0.25 | 0.31 | A send drops 2.1 sound relays in `jam`, not 1.3, and 7.0 in `jam-throttled`, not about 5 |
| All five | 0.28 | 0.39 | |
| Flows, feeding, credit, once [slow relays lost all their lots](lagging-holders.md) | 0.29 | 0.23 | |
| Whole runs from here on, with that change alone | 0.15 | 0.18 | |
| Flows, credit | 0.12 | 0.13 | On seed 1003 it rose from 0.22 to 0.27 |
| The three commits | 0.19 | 0.23 | See below |

- **No cure helps alone**, since a send ends with the slowest of its 210 copies. I was sure that the order of a relay's pulls was the whole cause, and mending it gained nothing.
- **Feeding halves the time of short sends**: their median stretch fell from 10.0 to 5.2 with the three commits. But they uploaded 139% extra, not 55%, and `busy-relays` 32%, against a goal of 15%.
  It also lifts "useful" to 113%, which shows how much that measure flatters.
- **Flows** changed downloads among idle relays too, and under overload recipients fetched up to 5% extra in the median, not 1%. With flows and credit, a sender in `full-uplinks` fell to 0.49 of its share.
- **Not tried:** a relay shares its uplink among the volunteers that pull, so it can't be fair among senders. Sharing it by the delivery's sender would be. It needs a bound on what a hostile relay gains by naming many deliveries.

## A later check on fresh seeds

`roomy-overload` ran again with the engine of commit 79442053, on seeds 9601 to 9603. While more was asked, useful work was 102, 99 and 103% of the uplink, which counts the copies that senders make themselves. Relays stored 1.02, 1.05 and 1.05 times the copies due.
The least share was 0.22, 0.21 and 0.21, so the goal of a third is still missed.
