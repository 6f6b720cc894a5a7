# Filling a far link

## The problem

500 MB needs 20.7 s on 200 Mbit/s. At 200 ms, `batonlab far` gave 26.7 s with no loss, 26.6 s with 2% loss
under BBR, and 59.6 s under CUBIC. I printed the fetcher's state every 400 ms, and the time went here:

| Where | Lost | Cause |
|---|---|---|
| Before the first request | 1.9 s | Finding the delivery, the record, the roots and the listing, one after another. |
| Opening | about 1.3 s | Few flows, most of them new. |
| Middle | about 1.3 s | The rate swung between 14 and 370 Mbit/s, about once a second, **with no random loss at all**. |
| Middle, CUBIC | 35 s | A piece kept the flows that it began with, and took 5 s. So a trial of more flows was judged before they existed. |
| End | 1.5 s; 4 s under CUBIC | A few ranges that had lost packets. A second holder fetched the whole piece again. |

The swing was the surprise. BBR flows that carry 600 kB each overran the 50 ms queue together. All then
waited behind a lost packet, finished together, and asked for more together.

Every figure below is one run on a VM with a load average of 35 to 320, so 0.3 s means nothing. They count
from the first request for content to the last piece, for which 21.0 s is the floor. The measured
figures of the final build are in [the last section](#long-and-slow-links-before-frames).

## Finding the shape before the controller

I first made flows and ranges independent of pieces (*lanes*), and set the numbers by hand.

| Set by hand | No loss | 2%, BBR | 2%, CUBIC |
|---|---|---|---|
| before | 24.5 | 24.5 | about 57 |
| 128 flows, 128 KiB ranges | 27.1 | 25.3 | |
| 128 flows, 64 KiB | 23.4 | | |
| 256 flows, 64 KiB | 25.2 | 25.4 | |
| 512 flows, 128 KiB | | | 42.3 |
| 768 flows, 48 KiB | | | 25.6 |
| requests paced at 200 Mbit/s, 32 MiB of pieces | 24.5 | 24.8 | 26.4 |
| paced at 205, 64 MiB of pieces | 22.9 | 23.8 | 24.2 |
| **paced at 190, 64 MiB** | 22.1 | 22.8 | 24.2 |

No count of flows suits all three, and twice too many cost 2 to 4 s. One *rate* suits all three, and the
flows follow from it: about 150, 220 and 450. So the thing to search for is the rate.

## Five controllers

| Rule | No loss | 2%, BBR | 2%, CUBIC | What went wrong |
|---|---|---|---|---|
| Pace around the recent rate; backlog of 1.2 times the least | 24.6 | 28.0 | 28.6 | The drain after the opening took the rate down with it, and it came back at 2% a round. |
| Pace around the best rate; 1.35 times | 24.5 | 27.7 | 50.3 | The first round, nearly all handshake, set the pace. A minimum of noisy times is too low, and ate the headroom. |
| Ignore the backlog while the rate grows | 22.9 | 23.7 | 25.6 | The opening still ended early. |
| Bound that by 3 round trips of the rate | 23.8 | 24.5 | 25.6 | Worse: new connections need a long backlog. |
| **A generous opening, bounded by bytes; then a drain that slows down** | 22.0 | 22.5 | 22.8 | |

I kept trying to be exact, and each time the answer was to lean to too much. A rate taken 30% too low
costs 30%. A backlog that is twice too long costs a few percent.

## Bugs and costs

| Seen | Cause | Change |
|---|---|---|
| 376 flows on a 20 Mbit/s link; 25.8 s against the old 25.1 | The opening was sized for 200 Mbit/s, and the queue that it made stretched the rounds. | It is sized by the package, and rounds go by the unloaded round trip: 23.3 s. |
| 258 flows on 10 Mbit/s in the model | The window let in every piece before the first had booked its request. | A piece's first request is made before the next is judged: 22.0 s on the 20 Mbit/s link. |
| 1.09 in the model, with a gap after 5 s | Lanes went to the attempt with most left. So the first 48 pieces all ended at once, and the pacer took the gap for a slower link. | The oldest gets them: 1.05. |
| 444 requests for 40,000 small files, against a limit of 400 | Short ranges. | Such a folder is not paced. |

**One case got worse.** In the model, a link at 200 ms that drops to a tenth and then runs at 1.9 times its
rate, every 8 s, went from 1.06 to 1.31. A wide window uses a sudden gain at once, and a pacer has to find
it. Lowering the rate only in steps, and longer ranges when the flows run out, changed neither that nor the
gigabit case, so I took both back.

## Round trips

A receive had 15.7 round trips for 1 MB, and has 12. The record, the roster and small attachments now come in
the first call. Holders are dialled without waiting for the listing key, and the listing is asked of all its
holders at once. Not done:

- **Content beside the listing** would save one, or 1%. A destination that can't hold the package must be
  refused before content moves.
- **The receipt beside the sync.** A receipt can release the relays' copies, so the sync must come first.
- **Dialling relays from the cached roster** before the record is read would save two. It works only where
  nearly every relay is a holder, which is not so on 2,000.
- **One piece from several holders** by plan. It happens only when an attempt is late, since wrong bytes
  then have no single author. In a test, a holder that froze late in a piece cost 89% of it again, and now under 1%.

## CPU

A profile of 1 GB on loopback had 2.18 s of samples: 0.67 s reading through TLS, 0.45 s decrypting, 0.26 s
hashing and 0.19 s writing. The fetcher's own bookkeeping did not show, so I found nothing here to take.

## Long and slow links before frames

What follows stood in the manual until the engines that it measures were replaced.

**The goal is 90% of the link. Senders miss it, and recipients meet it with 2 GB but not with 500 MB.**

```sh
bin/batonlab far --baton bin/baton --link 200Mbit --rtt 200ms --loss 2 --mtu 1500 --size 2GB --congestion cubic
```

One user is 200 ms from 12 relays and the record nodes, and its link loses 2% of the packets each way.
[`batonlab far`](../docs/design/development.md#the-lab) makes the link, and checks every download. Figures are the median and
range of three runs at commit 3358580, or six for 500 MB. The share is the time that the package alone needs on the full link,
over the command's whole time. A send carries a tenth more in parity, so it can't pass 91%.

| Package | Congestion control | The link needs, s | Handoff, s | Share | Fetch, s | Share |
|---|---|---|---|---|---|---|
| 500 MB | BBR | 20.7 | 30.8 (27.6-39.7) | 67% | 25.0 (24.6-25.8) | 83% |
| 500 MB | CUBIC | 20.7 | 33.0 (30.0-36.6) | 63% | 26.0 (24.8-26.5) | 80% |
| 2 GB | BBR | 82.9 | 111 (109-112) | 75% | 88.4 (87.8-89.9) | 94% |
| 2 GB | CUBIC | 82.9 | 111 (110-119) | 75% | 89.7 (89.0-90.0) | 92% |

| 1 MB, in round trips | Handoff | Fetch |
|---|---|---|
| No loss, BBR | 14.4 (14.4-14.4) | 12.5 (12.4-12.5) |
| 2% loss, BBR | 17.5 (17.1-17.9) | 14.6 (14.3-15.7) |
| 2% loss, CUBIC | 18.6 (18.2-22.1) | 14.2 (13.2-14.8) |

The runs shared a 32-core virtual machine with other work, at load averages of 7 to 81, and ran two or three at a time under
`nice -n -10`. That seems to cost senders time: the six 500 MB sends at loads under 22 took 27.6 to 31.0 s.

- The slowest send of 500 MB began with 12 flows rather than about 80, and took 16 s to fill the link. That happened in one of the 18 runs.
- A sender of 2 GB without BBR took up to 482 MB of memory, close to the limit of 512.
- Many Linux systems let only root choose BBR; `baton doctor` checks this.

### A slow link with a deep queue

With `--link 2Mbit --rtt 40ms --queue 800ms --congestion cubic --relays 30 --size 12MB` and no loss, the link needs 49.7 s.
The handoff takes 60.6 s (60.6-61.6) and the fetch 61.6 s (58.6-64.4). The sender moves 1.19 times the package, and the
recipient 1.14 to 1.25 times.
