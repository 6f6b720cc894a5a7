# A crowd's pool follows the lines, and is used in two halves

A model built and measured this.

## The problem

With half the relays' bandwidth the main job took [1.49 times its limit](where-the-time-goes.md#with-half-the-bandwidth). Its 385 holders had less uplink than the crowd wanted, in a network that had four times as much.
We suspected two causes: a pool whose size ignores the lines, and lots that don't follow the lines within it.

## The yardstick

The real placer deals 20 GB for 40 recipients over 2,000 relays, half of them outbound-only, with lines of 20, 40, 40, 100 and 200 Mbit/s. The **bound** is the rate at which the holders could serve the crowd,
if each lot's readers were split perfectly over its holders, and three of four holes could be punched. It is computed as in `seeded/fluid.go`, and is the mean of 8 seeds. The crowd wants 40 Gbit/s.

**Boasters** are 2% of the relays, and declare 100 Gbit/s and 1 PB. The table has their share of a lot's first, second and third copies, as multiples of an even share. Runs differ by about 0.2 there.

| Option | Holders | Their uplink, Gbit/s | Bound | Boasters |
|---|---|---|---|---|
| Before | 372 | 39 | 39 | 2.3, 0.8, 1.0 |
| One pool of 768 | 768 | 73 | 68 | 2.4, 0.8, 0.9 |
| That, and a fast line weighs again within the pool | 768 | 73 | 69 | 2.5, 0.9, 1.0 |
| That pool, and parity lots go to the slow relays | 768 | 74 | 70 | 2.4, 0.8, 0.8 |
| That pool, and lines below the median come last | 768 | 79 | 72 | 2.4, 0.7, 1.0; a claim of the median wins 1.9 second copies, not 1.2 |
| That pool, and no copies are left to slow relays | 768 | 82 | 80 | 2.5, 1.4, 1.5 |
| That pool, and that only for outbound-only relays | 768 | 79 | 76 | 2.2, 1.4, 0.8 |
| The same, where those weigh at most the median | 768 | 76 | 73 | 2.4, 1.0, 0.9 |
| Two pools of 375, one for each half of the package | 744 | 76 | 70 | 2.3, 0.8, 0.9 |
| **That, with the last rule for outbound-only relays** | 744 | 78 | 73 | 2.4, 1.1, 0.9 |
| The same, if the second pool is drawn with no regard to the first | 633 | 66 | 63 | 2.3, 1.0, 1.0 |

**The second cause was mostly a wrong guess.** The old pool could already deliver 99% of its uplink, since nearly every lot has a fast holder. No dealing of lots among the same relays can add more than 1%, or 8% in the wide pool.
What counts is who is in the pool, and each way to get more of the fast relays in also gets more boasters in.

One part of it was true. Later copies are left to slow relays, to make up for the first copies that fast ones get. That also hit fast outbound-only relays, which get no first copies: they had a third as many lots as median ones.
In a crowd's upload they are now exempt, and weigh no more than the median. So such a relay gains nothing by a boast. That adds 4 to 8% to the bound here, and nothing on fast lines.

## A wide pool is dear for the sender

I expected a wider pool to cost [about a second](crowds.md#how-many-holders). But a stripe of 80+16 has 288 holders, and a sender works on two or three stripes at once. Drawn from 768 relays, those are more than its 434 connections.
It then takes turns, and uploads all the parity itself, which is now a fifth of the package.

So the first half of the stripes now uses one pool, and the second half another. The sender is short of connections only where they meet, and in the roll call. A crowd uses both at once, since each recipient begins at its own stripe.

These are single sends of `batonlab seeded main-job --seed 2`, with the recipients left out. Relays leave ten times as fast as in the true job.

| Pool | Lines | Stretch | Parity that relays built | Seconds after the last byte | Dials |
|---|---|---|---|---|---|
| 372 | halved | 1.109 | 89% | 3.7 | 7,800 |
| One of 768 (commit "Size a crowd's pool by the uplink that it gathers") | halved | 1.269 | 2% | 6.9 | 24,300 |
| Two of 384 | halved | 1.144 | 78% | 11.7 | 10,400 |
| The same with the rule for outbound-only relays | halved | 1.139 | 82% | 12.0 | 11,100 |
| 372 | whole | 1.102 | 90% | 9.2 | 7,500 |
| Two of 360 | whole | 1.226 | 84% | 27.9 | 10,800 |

With the rules as chosen, seed 3 on halved lines had 1.112, and 7.8 s after its last byte.
The last row is why a pool is widened only to 1.5 Gbit/s of mean uplink for each recipient. My first choice was 2, which gave that job a pool that its crowd did not need. Every roll call ended, but twice the holders lose one twice as often.

Three of these and similar runs with over 400 holders ended with the checker's "told to go while a lot has 2 fresh receipts". I traced one: the holder had left without a word, after a receipt that was 7 s old at the handoff.
No sender can know that, and the lot had two more copies. The checker doesn't allow for it, and at this churn a wide pool loses a holder every 10 s. I left the checker as it is.

The crowd, in `batonlab seeded rush --size 20GB --for 15s --lead 5s --punch 0.75 --busy 0 --busy-outbound 0 --load 5`, one seed:

| Pool | Bound over the demand | Stretch: median, worst |
|---|---|---|
| 372 | 1.09 | 1.009, 1.113 |
| One of 768 | 1.95 | 1.002, 1.003 |
| That with no copies left to slow outbound-only relays | 2.06 | 1.002, 1.003 |
| **The rules as chosen** | 2.07 | 1.002, 1.008 |

## What else changed

| | Before | After |
|---|---|---|
| Bound for 20 GB on twice those lines; its holders | 78; 372 | 81; 373 |
| On equal lines of 80 Mbit/s | 30; 372 | 60; 750 |
| On lines of 100 to 1,000 Mbit/s | 211; 372 | 209; 372 |
| Bound for 6 TB on the slow lines, 2 seeds; its holders | 59; 640 | 75; 744 |
| On lines of 100 to 1,000 Mbit/s | 353; 640 | 390; 722 |
| Colluders who each declare what suits them best: the product of the three shares for 20 GB. Slow lines; equal lines; fast lines | 3.0; 3.6; 3.4 | 3.4; 1.6; 3.4 |
| 50 GB on disks of 5, 20 and 200 GB: % of the copies on each kind | 11, 41, 48 | 7, 44, 49 |
| Lots in all three regions, of which one has half of the relays; lots in one | 63%; none | 65%; none |

The colluders' product tells how likely they are to own a lot. It rose by an eighth on the slow lines, which is about the noise, and is no higher than other rosters allowed before.
Shares of a stripe, windows and the most holders, 768, are unchanged. So is every upload that has no crowd.

The second pool avoids the first one's members. That at first gave the smallest disks 18% of the copies, so relays with under half of the median room are now avoided just as much.

## What stands in the way

- **768 holders.** The roll call must find them all alive at once. On lines of under 40 Mbit/s, or for a larger crowd, the pool is again too small. Only copies made after the handoff could pass that.
- **A few very fast lines among slow ones.** With a tenth at 1 Gbit/s and the rest at 20 to 100 Mbit/s, the bound is half of the pool's uplink: 75 of 156 Gbit/s, and 60 of 91 before. Using those lines means believing them.
- The sender doesn't know the recipients' lines, and assumes 1 Gbit/s. Recipients that all begin at the first stripe, as on exFAT, use one half at a time.

## The question for many machines

The model's crowd lost far less to the small pool than the real one did, so it can't tell what the wide pool gains. Does the main job with half the bandwidth now come near its limit on real processes, and what does its roll call cost?
And does the plain job keep its 1.12 after the new shapes, format 3 and the other changes since? Both need the same 150 machines as the first table: one for each user at 1 Gbit/s, and a hundred for 2,000 relays.

[The answer](where-the-time-goes-2.md): the median recipient fell from 1.40 to 1.03, and the sender rose from 1.11 to 1.14.
