# Long sends at the peak

## The problem

A send of half an hour took up to 1.068 times what its link needs on real machines, and moved 6.5% beyond its package. The goals are 1.015 and 1%.
At 1,800 s that allows 27 s in all, and 18 s of extra bytes. At 12 Mbit/s one row's parity takes 4.3 s, so hardly a row may be the sender's own.

## Method

All figures are from the seeded host, on the workload `long` without the receives that follow the peak. Its report splits each wait into start, idle link, own parity, other bytes and tail.
The idle time turned out not to be idle: a new column, "packets", counts what the link carried beyond the payload, and that was nearly all of it.
For traces I ran the slowest sender alone among the same relays, which takes 15 s of a core where the whole workload takes 14 minutes.

## Each change

Seed 1, the eight sends of half an hour. Each row adds to the one above.

| Change | Median | Worst | Worst bytes beyond | Parity built |
|---|---|---|---|---|
| Before | 1.037 | 1.060 | 4.6% | 74% |
| Relays build while their uplinks are busy | 1.016 | 1.022 | 0.8% | 97% |
| Builders ask outbound-only holders first, and predictions pass one hour | 1.013 | 1.022 | 0.8% | 97% |
| Idle holders are pinged by the time that is left | 1.012 | 1.018 | 0.8% | 97% |
| Longer spans, fewer acks, and fewer pieces begun at once | 1.008 | 1.014 | 0.7% | 97% |

The last 3% of the parity is that of the crowd's own fast sender, and of last rows.
With the rules of [one clock](one-clock.md) too, the whole of `long` on seeds 2001 to 2004, which were not tuned to, gave worst sends of 1.010, 1.011, 1.010 and 1.011, and at most 0.7% beyond.
That is 32 sends, so it is no p99 yet.

**Building.** A relay declined once half of its uplink was busy, and at the peak most are. But a builder takes in 64 pieces and sends 6. I meant to put a rule for the downlink in its place, and found none needed:
a builder has memory for three rows, so one with a slow downlink soon declines for that.

**Predictions** were cut at one hour, and the sender derived its link's rate from one. For 8 TB the link seemed 19 times too fast for any builder. `parity-of-terabytes` keeps that case.
`long` is too short to show it.

**Outbound-only holders** gave few seconds. They cut the copies that a send moved in vain from 8.0 to 0.9, since reachable relays had shorter queues.

## Where the link's last 2% went

The sender of 12 Mbit/s alone, with no fault. One second is 1.45 MB.

| | Before | Pings and spans | Also acks and fewer begun pieces |
|---|---|---|---|
| Pings | 92,570 | 24,866 | 25,277 |
| Spans | 95,020 | 29,303 | 27,998 |
| Acks from relays | 141,823 | 125,821 | 38,614 |
| Puts called off | 26 | 25 | 7 |
| Packets beyond the payload, s | 12.4 | 6.7 | 3.7 |
| Other bytes, s | 15.6 | 10.4 | 9.5 |
| Stretch | 1.019 | 1.012 | 1.009 |

- **Pings** had a budget of half a percent, and used it: 72 holders, once a second. Nothing is lost if a long send hears of an idle holder's death half a minute later.
- **Spans** were 16 or 32 KiB, since a flow owes about a quarter of a second. Each costs a frame, a half-empty packet and an ack. A put now has up to 128 KiB while much time is left.
- **Acks** did not fall at first. The model never told a relay that more of a frame would follow, so its relays acknowledged every record of TLS, which real ones did only every 25 ms.
  So part of that column's gain is a correction of the model, and the rest is from acknowledging whole frames.
- **Puts were called off** because the opening began 86 pieces before it knew the link. Some then waited over 30 s for a flow, and their relays gave them up.
  Giving such a piece the next free flow changed nothing, and was removed. Bounding the bytes that are begun did.
- **The 600 to 1,200 dials** are second flows to a holder, which close after 30 s without work and are dialled again for its next piece. They cost about 1 s in 1,800, and I left them.

What remains of the other bytes is TLS (2.5 s), padding, frames, orders to build and handshakes. Most of the pings that remain are the scheduler's gauges.

The last row's builder is raced once it would end later than half the time of the sender's own parity, since its prediction is a best case. That took one seed of `third-cut-off` from 1.069 to 1.044, and left the mean of eight others as it was.

## When relays can't keep up

`long-short` with half of each relay's link, seed 1, as median and worst. The rows are of builds with other small changes between them.

| The sender leaves parity to relays | Stretch | Built |
|---|---|---|
| Before, when they declined | 1.194, 1.236 | 0% |
| While nearly all rows spread within 3 s | 1.189, 1.240 | 1% |
| Within a tenth of the time left, from 3 to 15 s (**kept**) | 1.107, 1.151 | 38% |
| However slowly they spread | 1.089, 1.139 | 60% |

I had expected building to make an overload worse. Here it did not, since its inputs come from the idle half. Where all relays are reachable it does: in a small copy of `jam` the worst send had 1.42 with no limit, and 1.21 with either.

## Finished stripes

A holder that was silent for 10 s lost all its lots, signed ones too, so reboots gave a fifth of a long send's lots a fourth copy. A signed copy now owes nothing. It needs no connection,
and is copied again when the roster drops its holder, after two minutes of silence, or when the end is near. `send-rebooting-holders` has five reboots and leaves 1.000 times the due copies.

## Few connections

A sender keeps 496 connections at most. With flows on three quarters of them, as before, the far link with CUBIC and loss went from 1.10 to 1.17. With flows on nearly all it has 1.11.

Behind a router that drops connections beyond 32, a send ended with exit 75. Two designs:

| | Why or why not |
|---|---|
| Use only as many holders as connections | Each would get 13 lots of a stripe, over its share of the offer and more than parity rebuilds. Not built |
| Holders take turns (**kept**) | They fill their lots from each other, so the sender needs only one of three at a time, and a visit now and then to hear of the others |

The same line serves a roll call of more holders than connections, and a low limit on open files. Nobody is judged for its time in line, and relays build no parity meanwhile.
The router shows itself when most relays have never answered while many connections stand. My first sign, that most are down, also fired when all relays froze or the sender's link fell, and left 1.34 times the copies.

`send-small-router` has a stretch of about 1.2 for five minutes. On real processes, with 110 relays in a network namespace and `ct count over 32 drop` for the sender,
60 MB at 20 Mbit/s took 28 and 29 s, and the program before gave up after 183. It costs about 6% in bytes once, for the pieces that were under way and the copies moved before the router showed.

## On real machines

`play long --seed 2001` on 120 machines of one core, at commit 38981a7, gave sends 1.031 in the median and 1.058 at worst, and receives 1.015 and 1.039. The model gives 1.010 and 1.005.
The extra bytes were close to the model's, 0.9% against 0.6%, so the parity is built. The other two points are idle link. Nearly half of the machines passed 70% of their core, and on the one that was looked at
the hypervisor took a fifth of it and the virtual network over a quarter. How much of the gap that explains was not measured: the next run needs two cores a machine, and commit 2609d00 beside it.
[A later run](long-on-real-machines.md) had two cores, and measured it.
