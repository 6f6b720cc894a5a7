# Stretch at peak load

## The problem

The goal is a p99 stretch of 1.15 for senders and 1.05 for recipients, at peak. Until now every timing
was of one transfer. So I built `batonlab peak` and committed it (1ba0566) before changing the product.
[docs/stretch.md](../docs/stretch.md) has the workload and the final figures. Every figure here is one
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

Recipients had a p99 of 1.11. They now have 1.04 to 1.05, and [docs/stretch.md](../docs/stretch.md) has the runs. The sender, placement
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
