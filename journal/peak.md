# Stretch at peak load

## The problem

The goal is a p99 stretch of 1.15 for senders and 1.05 for recipients, at peak. Until now every timing
was of one transfer. So I built `batonlab peak` and committed it (1ba0566) before changing the product.
[The last section](#the-figures-of-the-engines-before-frames) has the workload and the final figures. Every figure here is one
run of seed 1 on an otherwise idle 32-core VM, so differences of 0.02 mean nothing. The final figures
use other seeds.

## The rig

**Kernel links, not `--limit`.** The product's limiter lets small calls jump its queue and never drops a
packet, and a product should not be its own judge. With `tbf` every flow has to fight for the link.
Most of what follows would not have shown under `--limit`.

**I sized it wrongly.** I reckoned with 10 to 16 cores at the peak. It takes about 29.

| Packets and threads | Commit | Cores busy at the peak | CPU-s a run |
|---|---|---|---|
| 1,500 bytes everywhere, default threads | 1ba0566 | 98% | 2,285, with two light runs beside it |
| 9,000 between relays, 1,500 to 9,000 for users; 2 to 4 threads | 75593c2 | 90 to 92% | 1,787 to 1,856 |
| 4,500 to 9,000 for users | 424e279 | 90% | 1,743 |

The second change came after tuning had begun. It saved next to nothing and overran the slow links'
queues, so I took it back. A profile at the peak had 12% idle, 51% in the kernel and 36% in baton. The
top entries were lock releases, soft interrupts and task switches, and then BLAKE3 (3.3%) and AES-GCM
(5.4%). So the cost seems to be wake-ups more than packets. I did not shrink the traffic, since I had
seen the results by then. The machine's limit is therefore in every figure.

## The steps

| After | Senders p50 / p99 | Recipients p50 / p99 | Uplink used by 100 / 1,000 Mbit/s relays |
|---|---|---|---|
| no change (75593c2) | 1.216 / 1.389 | 1.039 / 1.222 | 96% / 47% |
| 1 to 3 (89849ed) | 1.147 / 1.301 | 1.034 / 1.121 | 33% / 71% |
| 4 and 5 (585fae8); the host was busy | 1.146 / 1.214 | 1.033 / 1.225 | 42% / 70% |
| a wider window, and the larger packets (d794938) | 1.160 / 1.199 | 1.041 / 1.140 | 44% / 72% |
| 6 (3d9fcc1) | 1.149 / 1.200 | 1.030 / 1.108 | 39% / 72% |

Several changes share a row, so I can't give each its own gain. The first step also holds another
change, 3cff87e, which lets the sender shed flows.

1. **Slow relays were full while fast ones idled.** Placement went by room alone above the median link,
   and a recipient whose own link is full sees all holders as equally quick. Now a fast link earns up
   to four times the lots, and recipients weigh holders by declared uplink. It costs evenness: fast
   relays fill sooner and hold more lots of a stripe, up to their share. I did not rerun the loss model
   for that.
2. **Senders uploaded up to 1.27 times the package.** A put was recalled at four times the median. On a
   full link BBR flows are very unequal, so I took these to be healthy flows. Now only a silent or
   hopeless put is recalled. The most since was 1.132, or 1.197 on a starved machine.
3. **The flow count ran away**, to 288 on a 50 Mbit/s link, with pieces that took 16 s. The rate was
   taken from bytes written to sockets, and a new socket takes 192 KiB at once. So each doubling
   looked like a gain. Now those bytes count only when the piece is acknowledged.
4. **Tails of 4 s.** A lagging holder got a spare only after 3.5 s, and a stalled push was pulled from
   elsewhere only after 1.5 to 5 s. Once all is sent, both now take 0.6 s for small lots. My first hedge for
   silent holders did nothing: the next lines of the same function cleared its mark. A log that
   repeated at every tick showed it.
5. **Gigabit links stood idle** for 1 to 2 s in the middle. A trial needs a gain of 12%, so a link
   at 92% never got more flows. Now a sender keeps 0.2 s of its link in flight, and a recipient 0.5 s.
6. **Slow links had too many flows.** With 16 to 36 on 50 Mbit/s the queue was always full. Starved flows
   looked late, and second copies then filled the link at the end: up to 8% was received twice. Now
   such a link starts with 6, and "the link has room" needs the link's own rate to fall. The most among
   the twelve worst recipients was then 3%.
7. **Fast recipients stood still for 2 s at the start**, with a full window and no flow. I first blamed
   the record nodes, since pieces wait for the key. The likelier cause is `fallocate`, which on tmpfs
   takes every page at once. It is now skipped there. That helps only memory file systems, so it mends
   the rig more than the product. In the two undisturbed final runs, no fast recipient was among the five worst.

Two of these broke tests, and the product was changed for each. Shedding a recipient's flows took the
lossy model from 1.07 to 1.18, so it is now kept to short links. And the wider window made 67.9 MB travel
twice after a kill, against a limit of 64 MiB, at a load average of 800.

The model's long links are worse than when [fetching](fetching.md) was written: 1.077 for 1.040 with loss,
1.048 for 1.036 at 200 ms, and 1.296 for 1.269 at 1 Gbit/s and 200 ms. The first two were there
before step 4. I did not find the commit.

## k copies, or cached copies for a crowd

I did not build cached copies, because the k copies' uplink is not the limit. A lot is a column, so even
one stripe has 192 copies of data lots, and here they lie on nearly all 56 relays. A further copy can
only be on a relay that serves the crowd already. What was short was balance: see step 1. The figures are in
the docs. I had planned a direct test, with every relay's link doubled (`--load 0.5`), and a run at
`--load 1.5`. Time ran out before either.

By arithmetic, it changes on a large network of slow relays: 192 holders at 100 Mbit/s feed 40 recipients
at no more than 480 Mbit/s each. I did not measure that case.

They were built and measured later: see [cached copies](cached-copies.md).

## Not tried

- Placement by two choices on live load. The fast relays ended near 70% and the slow ones near 40%, so
  declared uplinks were enough here. They would not be if relays overstate them.
- One slice a holder in the roll call. It would save a 50 Mbit/s sender about 0.15 s, at the cost of
  the audit's strength.

## The second round

Recipients had a p99 of 1.11. They now have 1.04 to 1.05, and [the last section](#the-figures-of-the-engines-before-frames) has the runs. The sender, placement
and the transport all changed on the same day, so I can't give each change its own gain.

| Commit | Seeds | Recipients p50 | p99 | Waited for the host |
|---|---|---|---|---|
| f2cb4ff: a new placement, and the old fetcher; the first run on its VM | 1 | 1.326 | 2.410 | 453 s |
| 72a2749: lanes, and a second holder sends only the rest | 1, 2 | 1.069, 1.154 | 1.306, 1.463 | 262, 224 s |
| e758eb0: placement in step with uplinks; the last pieces in quarters | 11 to 13 | 1.020 to 1.025 | 1.047 to 1.066 | 19 to 82 s |
| b2bd0d3 | 201 to 203 | 1.021 to 1.023 | 1.042 to 1.047 | 2 to 6 s |

- **The first two rows lost their time in mid-transfer**, with the 200 Mbit/s relays 87 to 98% full. The fetcher can only choose among
  a lot's three holders, so that was placement's to mend.
- **The rig misled again.** The first run on a new VM was far worse for any build, most likely because its host backs memory only
  when it is first touched. So the gap between the first two rows is no measure of the fetcher. From the third row on, 75 GB were
  written and deleted beforehand. That may also be what spoiled the first pair of the first round's final runs.
- **The tail.** The five worst recipients used to lose up to 0.9 s at the end, and once 2.4 s; now it is 0.5 s at most. A late piece
  is no longer fetched whole a second time, so the second holder can be asked sooner. See [far links](far-links.md).
- **Raising the load** found no cliff. Up to 72% of the relays' uplink the medians don't move. The slowest relays stay 55 to 73% full when
  the fast ones are at 99%, so step 1 leans a little too far under overload. I did not try to mend that.

## The figures of the engines before frames

What follows stood in the manual until the engines that it measures were replaced.

### The workload

| | |
|---|---|
| Links | Every process has a network namespace and a `tbf` queue of 50 ms in each direction. There is no added delay or loss. |
| Relays | 56, with equal disks: 16 at 100 Mbit/s, 20 at 200, 12 at 500 and 8 at 1,000. One of each speed leaves (7%): two freeze and two die. Timers run ten times as fast, so repair competes. |
| Traffic | 23 deliveries, on links of 50 Mbit/s to 1 Gbit/s. One of 500 MB goes to 40 recipients. Every transfer needs 20 to 42 s. |
| Peak | Those 40, 11 more recipients and 11 senders start within 5 s. They ask for 58% of the relays' uplink, before repair. `--load` raises that share. |
| Checks | Every download is compared with its source. The data is new for each seed. |
| Machine | One 32-core AMD EPYC VM, with all data in `/dev/shm`. Write and delete 75 GB there first: memory that a new VM has never touched spoils the first run. To spare it, packets are 9,000 bytes between relays and 1,500 to 9,000 for users, and each process has 2 to 4 threads. |

### At peak

The baseline, 1233a49, and commit b2bd0d3 ran in turns, on seeds that were not used for tuning the peak. Every run
admitted and delivered all bytes. With 23 senders and 62 recipients, p99 is the worst one.

| Seed | Build | Senders p50 / p99 | Within 1.15 | Recipients p50 / p99 | Within 1.05 | Cores busy at the peak | CPU-s |
|---|---|---|---|---|---|---|---|
| 201 | baseline | 1.252 / 1.541 | 2 | 1.303 / 1.807 | 1 | 98% | 2,380 |
| 201 | b2bd0d3 | 1.125 / **1.215** | 22 | 1.023 / 1.042 | 62 | 90% | 1,525 |
| 202 | baseline | 1.259 / 1.566 | 2 | 1.396 / 2.637 | 1 | 97% | 2,488 |
| 202 | b2bd0d3 | 1.127 / 1.147 | 23 | 1.021 / 1.047 | 62 | 89% | 1,497 |
| 203 | baseline | 1.263 / 1.733 | 0 | 1.440 / 1.788 | 0 | 98% | 2,408 |
| 203 | b2bd0d3 | 1.127 / **1.195** | 19 | 1.022 / 1.044 | 62 | 91% | 1,486 |

A sender took at most 388 MB of memory, and a recipient 211 MB. The recipients' margin is thin: the VM's host was quiet
in these runs, and [on a busier one](cached-copies.md) nearly the same code gave 1.047 to 1.066.

### One holder freezes and another dies halfway

A 30 s transfer on 20 relays. The two fullest fail during the send, and two more during the receive.
A build's seven runs went at once, each on its own network. Figures are the median and range of seeds 201 to 203.

| Link | Sender, baseline | Sender, b2bd0d3 | Recipient, baseline | Recipient, b2bd0d3 |
|---|---|---|---|---|
| 50 Mbit/s | 1.118 (1.113-1.120) | 1.119 (1.114-1.120) | 1.358 (1.218-1.466) | 1.014 (1.010-1.015) |
| 200 Mbit/s | 1.113 (1.109-1.114) | 1.110 (1.110-1.112) | 1.481 (1.265-1.505) | 1.013 (1.012-1.015) |
| 1 Gbit/s, one run | 1.194 | 1.110 | 1.031 | 1.029 |

### Where the goals break

`--load` slows the relays' links. One run each of b2bd0d3 on seed 201; every run admitted and delivered all bytes.
Demand leaves out repair. The uplink used is that of the busiest five seconds.

| `--load` | Demand | Uplink used | Senders p50 / p99 | Within 1.15 | Recipients p50 / p99 | Within 1.05 |
|---|---|---|---|---|---|---|
| 1 | 58% | 70% | 1.125 / 1.215 | 22 | 1.023 / 1.042 | 62 |
| 1.25 | 72% | 85% | 1.128 / 1.198 | 19 | 1.020 / 1.060 | 61 |
| 1.5 | 87% | 92% | 1.169 / 1.272 | 7 | 1.026 / 1.123 | 56 |
| 1.75 | 101% | 97% | 1.157 / 1.223 | 11 | 1.130 / 1.355 | 11 |

At 72% one recipient misses, by a slow start and not for want of uplink. At 87% the two faster kinds of relay are 99% full:
recipients begin to wait in mid-transfer, and the median sender misses. At 101% the median recipient misses too.

### Where the time goes

The lab shows when each user's link stood idle. A 20 s transfer has 1.1 s to spare for a sender, and 1 s for a recipient.
These are the three runs of b2bd0d3 at peak.

| Who | Lost | Cause |
|---|---|---|
| The three worst senders, at 200 and 1,000 Mbit/s | 1.7 to 1.8 s after the last piece; the mean is 0.2 to 0.3 s | The handoff waits for the last holder to sign, and then for the roll call and the certificate. All three were in the wave that competes with the crowd. These runs kept no logs; in others it was [a holder that lags](lagging-holders.md). |
| The two other senders that miss, at 50 Mbit/s | 0.7 s, once in the middle and once at the end | Not traced. They also send 2 to 3% beyond parity, which leaves them less to spare. |
| All senders | 1.5% in bytes beyond parity, on average | Padding, the listing's piece, handshakes, polls and raced pieces. |
| All recipients | 1.1% in bytes, on average | TLS, handshakes, padding and pieces that were asked for twice. |
| The worst recipients | up to 0.4 s at the start | They start last in the burst, when the machine is nearly full and small calls are slow. The mean is 0.07 s. |
| The worst recipients | up to 0.5 s at the end | The last pieces, and the receipt. The mean is 0.1 s. |

The machine is a limit in these runs, though it should not be. How much of each loss would remain on separate machines is not known.

### Forty recipients at once

There are no cached copies beyond the k. A stripe's 192 copies of data lots lie on most of the relays,
so a crowd has nearly the whole network's uplink. Two more copies gained nothing at this load, and cost the sender time:
[the journal](cached-copies.md) has the comparison, and [another entry](peak.md) the tuning.
