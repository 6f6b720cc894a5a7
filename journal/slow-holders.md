# Relieving a holder that falls behind

## The problem

In a run of commit b613c1b on 100 machines, four of 80 relays slowed to a tenth. Sends then took 1.6 times their need in the median and 4.1 at worst, and two thirds of the lost time came after 99% had been sent.
The goal is 1.02 times the need plus 10 s. Below, a send's **overrun** is its seconds beyond 1.02 times its need.

I copied that run at half its rates as the workload `slow-holders`, with true timers. The model showed the fault at once: a worst stretch of 6.2, and a worst overrun of 198 s.
`slow-holders-long` is one send of ten minutes, whose slowed holders fall behind in stripe after stripe, as they would at true size.

## The causes

I printed the state of the slowest lots every few seconds.

| Cause | What it did |
|---|---|
| The usual wait was the ninth decile of the last 256 waits | Near the end only the slow holders still owed anything, so they supplied all the waits. The usual wait rose from 3 s to 25, and the sender's patience to over a minute |
| Any usual wait over 2.7 s counted as a jam, in which a holder is fed and not replaced | A holder with a slow downlink gains nothing from being fed. Its pieces filled the sender's memory, feeding restarted its clock, and its sound fellows were suspected |
| A holder was late only if it would end after the whole send | One had no row of nine after 30 s, and kept its lot |
| A send forgot a slow relay after 30 s | It was picked as the spare for another slow relay, and again in each later stripe |
| A piece entered at the nearest holder unless its own transfer took long | Small pieces went to near relays of 4 Mbit/s, which then had to pass each on three times. The slowest relays were 73% busy, and the fastest 22% |
| A lot's first holder needed half of the mean uplink | The slow majority passed that test, so many lots had three slow holders |

## The design

- **Each relay has one vote.** It counts with the longest wait that it has lately ended, and the usual wait is what two in three don't pass.
- **A holder trails** if it has lacked a row that another holder got, for longer than a new holder would need for the whole lot. Both had the same sources, so the fault is likely its own. It gets a spare, however far the end is.
- **The time for a new holder** includes an allowance for queues only in [a jam](#the-jam-came-back).
- **A send remembers.** Each lot that a relay holds up is a strike. It shortens the patience with that relay, also in the roll call, and makes it the last choice for one more stripe.

What counts as a copy, the audits and the age of receipts did not change.

## Each change

These are modelled, with the port of the work on busy relays already in. Cells are the median and the worst overrun in seconds. Drops are copies and puts that a send takes from relays that have no fault.
A worst figure varies by half between runs that differ in any detail, so only large steps count. The changes were measured in the order made, and not each against the start.

| `slow-holders`, seeds 1 to 3 | Overrun | Drops |
|---|---|---|
| Before | 16.0, 198 | 1.3 |
| The rule for trailing, a vote for each relay, and slow relays excluded from picks | 12.6, 2,264 | 13.8 |
| The same with no relay slowed | 9.0, 27 | 12.9 |
| Slowed again, and a first holder needs three quarters of the mean uplink | 8.9, 49 | 10.3 |

| Seed 2 alone | Overrun | Drops |
|---|---|---|
| Slow relays are the last choice, and not excluded | 8.5, 19 | 9.6 |
| Pieces enter only at a lot's faster holders | 5.5, 12 | 5.2 |
| A relay votes with its longest recent wait, and more slack far from the end | 6.8, 16 | 0.1 |

| `slow-holders-long`, seed 1 | Stretch | Parity built |
|---|---|---|
| Before | 1.304 | none |
| The rule for trailing | 1.163 | none |
| Fast first holders, entry at them, and last choice | 1.116 | none |
| A builder may take two minutes for a row, not 30 s, and holders need half the headroom | 1.090 | 77% |
| More slack far from the end | 1.049 | 74% |

## What lost

| Tried | What happened |
|---|---|
| Excluding slow relays from all picks | With many excluded no spare was found, and one send took 39 minutes |
| A vote with each relay's last wait | That is its signature, which is quick. The usual wait fell to zero at the end, and `jam` had 16 drops for 2 |
| A row has spread once two holders have it | Rows that the sender fed counted, and holders among hoarders were replaced. [This had lost before](one-clock.md#wrong-turns), and a test caught it |
| A grade of doubt for holders with under half of the lot's best uplink | About as good as having the scheduler count a small piece as 1 MiB. That is one line and changes nothing at true size, so I kept it instead. Both together were a little better in a shortened `jam` (8.0, 19 against 9.8, 26), and the same in `slow-holders` |
| A holder counts the pieces that it has asked for ahead against a flow's window, so that they don't pile up on one flow | 9.3, 29 against 8.9, 43 of a slightly older build on seeds 9001 to 9003. Ten seeds of `full-uplinks` had -0.3, 7.5 against 0.7, 6.1. Neither is a clear gain |
| Builders ask the fastest holders first | 6.7, 14 against 5.5, 12 |
| Building parity however far the holders lag | 62% built for 49%, and no faster: 11.2, 43 against 10.5, 37 on seeds 2 to 4 |

Shorter patience after a strike, fast relays as spares, and sparing a new holder that is catching up went in together. They took the worst overrun on seeds 2 to 4 from 57 s to 42, which is within the noise.

I had expected the lost time to be a wait after the last byte. In the model most of it was an idle link before the last byte, while the sender fed one slow holder.

## The jam came back

I had checked the rules above only on a shortened `jam`. On a fresh seed of `jam-throttled` they fed the jam, and in `long-double` a send dropped sound relays 156 times.
Two holders with the same sources do not get the same service from a full uplink, so in a deep jam sound ones trail too.

| `jam-throttled`, seed 9001 | Median and worst stretch | Drops | Useful uplink |
|---|---|---|---|
| b613c1b | 1.35, 3.56 | 3.9 | 72% |
| No allowance for a jam | 2.59, 5.85 | 45 | 51% |
| The part of the allowance that passes 10 s is added again, and parity is left to lagging holders less readily | 1.68, 3.88 | 7.2 | 69% |
| It also follows what most holders owe, slows each row of a new holder, and suspends strikes | 1.61, 3.59 | 4.2 | 71% |
| It ends when only the last few lots are left, and an idle link feeds those after 3 s | 1.32, 3.45 | 4.9 | 72% |

The last row came from the scenario `full-uplinks`, in which one stalled lot waited out a jam that was over.
Letting relays build while holders lag by 30 s, not 15, is unproven: in `long-short --load 2` a looser form of it built 72% for 65%, and sends took 1.063 for 1.059.

| `long-double`: median and worst stretch | Sends | Receives | Drops |
|---|---|---|---|
| No allowance for a jam, seeds 9001 and 9002 | 1.072, 1.112 | 1.040, 1.094 | 156 |
| None of this page's rules, seed 2001 | 1.027, 1.034 | 1.010, 1.018 | |
| The final rules, seed 2001 | 1.025, 1.034 | 1.009, 1.015 | 1.2 |
| Those, with 15 s in place of 30 | the same run, step for step | | |
| Those, and recipients keep no further flows among busy holders (`BusySpread` of 1) | 1.021, 1.026 | 1.017, 1.030 | 0.8 |
| The final rules, seed 9001 | 1.028, 1.033 | 1.012, 1.024 | |

So the further flows take from senders about half of what they give recipients at the worst, and they stay.

## What is left

The goal was missed, and [a later rule](slow-relays.md) replaced trailing and the shorter patience. Three things remained:

- The slow relays' uplinks are nearly full at the peak, even with no fault. Placement gives no relay more than twice a median one's weight, since uplinks are only declared, so the fastest stay 70% idle.
- A holder with a slow uplink and a good downlink keeps up with its lots, and is found only by its slow audit. That costs 8 to 12 s at the end.
- A sender with 2 Mbit/s spends 5 to 6 s on bytes other than its pieces, and any sender whose parity is not built loses 9%.

## A sender with 10 Gbit/s

Each lot then gets 150 Mbit/s, which is more than many relays' uplink. These are single runs of `batonlab seeded rush --crowds 0 --sends 1 --mbit 10000`, with windows of 5 to 16 s. A stripe lasts only 15 s, so the window matters.

| | Stretch | Window | Buffers |
|---|---|---|---|
| The rules above | 1.69 | 5 s | 368 MB |
| More flows to far peers, and memory for eight round trips | 1.32 | 10 s | 542 MB |
| Rows go to the holder that will pass them on soonest, and don't wait for an outbound-only holder that is slower than the lot | 1.37 | 10 s | 529 MB |
| Half a second of the link in memory | 1.44 | 16 s | 561 MB |
| A whole second | 1.14 | 16 s | 1,072 MB |

The third row gains nothing within a window, which sees only the sender's link. It is there for the copies: without it the worst reachable holders had about half of their rows at a stripe's end, and with it nearly all.
Some outbound-only holders still fall far behind, and the rate halves for a second or two at each new stripe.

## What colluders gain

Uplinks are only declared, so a higher bar for first holders and spares could favour those who boast. So could a crowd's wider pool.
I stopped `sim collusion --keepers 0 --size 300GB --tick 4m --tactics boast,shirk` at the handoff, on seeds 201 to 300, and counted what the sender had placed on the 1% who collude.
That took a patched simulator, since it gives every delivery the pool of one recipient. Cells are their share of the copies, with a standard error of up to 0.1, and the lots in 224,000 of which they had all three.

| | The placement of b613c1b | Today's |
|---|---|---|
| One recipient | 2.48%; 14 | 2.39%; 15 |
| 40 recipients | 2.57%; 33 | 2.15%; 15 |
| One recipient, and half of the relays outbound-only | 2.92%; 40 | 2.90%; 42 |
| 40 recipients, likewise | 3.34%; 53 | 2.94%; 25 |

The week with repair was not run again.
