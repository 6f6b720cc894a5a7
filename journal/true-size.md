# True size

## The problem

Users send 50 GB to 8 TB for hours, and nothing had run the engine's machines for so long under load. The seeded host takes 12 to 14 µs a step, and a step
for each 9 kB. Twenty deliveries are 18 TB, which cross links 5.4 times: about 40 hours of a core.

## Why the host is slow

I profiled `long-short` (140 s, 9.7 million steps) and 8 TB of `mission`, hoping for one scan to stand out. None did: no function has over 7%, timers are 29% and the
network 25%, and each function's time is its first touch of an object. So there was no cheap gain that leaves runs as they are. The one change is that a keeper with no duty
takes no steps, which was 6% of a run among 2,000 relays and is nothing among 72. **`long` is as slow as before.**

The sender's reviews do walk all of a holder's copies (`judgeRelay`, `unsigned`). At 8 TB that is 7% of a run, and I left it.

## Coarse bytes

| Option | Why or why not |
|---|---|
| Slow links and small packages | Pings, audits and handshakes would be 250 times too dear. Not built |
| Few rows a stripe, and faster churn | The engine's own timers don't scale, so the time to "safe" means nothing. Not built |
| Pieces of 16 MiB | Every budget in `tuning` is in bytes, and a row would not fit. Not built |
| **Each byte of a piece weighs W on links and disks** | One multiplication in the world. Frames, audits, timers, stripes and lots stay true. The machines think that the user has 4 Mbit/s |

Each delivery has its own world, and the others are part of the plain load. That load takes 30 to 90% of each reachable uplink, drawn anew every five minutes, and never gives way.

The machines' belief that the link is slow caused every disagreement with true bytes:

| Seen in coarse runs | Cause | Change |
|---|---|---|
| A send of 50 GB had 1.101, against 1.006 | It may have 22 flows, and BBR held each to 10 Mbit/s | Flows take turns on the links, with no loss: 1.004 |
| 30 ms of CPU a second | Timers of 210 relays | A relay's timers are a second apart: 10 ms. Halving the rate to 2 Mbit/s saved only 15% of the steps more |
| A receive at 1 Gbit/s had 1.26, against about 1.007 | Pongs waited behind whole turns, so it kept nine flows | Single packets pass the queues |
| Beside a crowd it filled half its link, against 99% | The true one used up to 190 flows | It keeps at least those of its true rate, through `download.Config.LeastFlows` |
| After ten hours away a send never ended | I had weighed the check of a receipt like a piece, so 39 were checked a second and the first lapsed before the last | Mended in the model |
| A recipient wrote a piece twice | With small pieces, those asked for beside the listing reach beyond the leading rows | Mended in `download`. No planned geometry met it |

I told others that the endless send was the engine's before I had traced it. It does show a weakness that is left: a receipt's life is worked out from round trips, not from
how long a pass really takes. With 1,250 holders and 28,000 lots the send was safe 1.9 s after its last piece.

| Stretch, true bytes and coarse | Send | Receive |
|---|---|---|
| 50 GB at 200 Mbit/s, seed 19 | 1.006, 1.004 | 1.003, 1.003 |
| Seed 20 | 1.007, 1.005 | 1.004, 1.003 |
| 50 GB at 100 Mbit/s, seed 17 | 1.006, 1.004 | 1.003, 1.003 |
| 250 GB at 1 Gbit/s, seeds 12 and 13, before the changes below | 1.025, 1.017; 1.047, 1.032 | 1.004 in true bytes |
| Seeds 3012 and 3013, after them | 1.007, 1.020; 1.011, 1.012 | 1.004, 1.007; 1.003, 1.004 |

The first four rows are of the coarse model before single packets passed the queues. So 50 GB agrees within 0.003, and **1 Gbit/s only within 0.015**. There a coarse row lasts eight true ones,
so rules that count rows act late, and no limit on memory is ever met. A gap at that rate must be confirmed with `mission-fine`.

## A send at 1 Gbit/s among busy relays

8 TB had 1.064 and 6 TB 1.048. At that rate each lot gets 16 Mbit/s, which a busy relay may not have. These are the first 200 s of `mission-fine`, as link time over new data.

| Change | Seed 13 | Seed 5 |
|---|---|---|
| Before, with [rows in order](rows-in-order.md) | 1.079 | |
| Only: waiting parity is freed | 1.022 | |
| Only: no new rows to a holder that alone has four | 1.056 | |
| Both | 1.020 | |
| Parity freed, and near peers earn more flows | 1.015 | 1.012 |
| And no new rows to a holder that alone has two (**kept**) | 1.003 | 1.006 |

- **Parity.** A row's 6 MiB wait in buffers until its data is put. One lot that lagged 15 s so pinned 27 rows' parity, the encoder had no room, and the link ran at a third.
  The trial freed all but the newest four rows. The code goes by age, so that a link of 10 Gbit/s, with five rows under way, reads nothing twice.
- **Near peers.** I took the lagging lots for those of busy relays. They were those whose one reachable holder was 10 ms away. Behind the sender's own queue such a flow moves 2 Mbit/s,
  and `earns` judged it by the empty round trip, so it got three flows.
- **Piling.** The nearest holder stayed the entry whatever its uplink passed on. One held 50 rows alone, and the sender then read and put them all again.

The last two leave `long-short` as it was (seed 2: 1.034 and 1.035 at worst). They are off in a transfer's last minute. Letting near peers earn flows during the opening broke `send-healthy`.

6 TB to 40 recipients still has 1.038 in coarse bytes, of which 2.8 points are bytes put twice. Two coarse rows are 9 s and two true ones 1 s, so the model may be to blame. That is not shown.

## Routers

The sender had a rule for a router that drops connections beyond 32. In the model a receive behind one never ended, and neither did a send that was run again.

- The rule is now the scheduler's, for both roles. Its sign is that many connections stand and answer while the newer dials to about as many peers bring nothing.
  "Most peers never answered" would not do for a recipient, which knows its holders when the limit lapses after ten minutes.
- The survey of a resumed send left its connections idle, up to 512 of them, and they took the router's places. They are now closed. So are those of a search of every relay.
- A relay that missed the survey lost its lots, and behind a router most do. If over a quarter are silent, they are asked again, 16 at a time.
- After ten hours away the survey also called each relay that keepers had repaired onto: 1,256 connections. It now takes the keepers' word, since the roll call checks each.

A recipient had no bound of its own, and reached 948 connections at 1 Gbit/s. With 496, the far link with CUBIC and loss has 1.042 in the model.
A sender's 496 leave 16 for calls, and one run of 250 GB reached 517 in all. The model never closes an idle call.

## Coming back

Bytes move again within 4 s, but the rest of 1 TB takes 1.07 times its need after a kill, and 1.24 after ten hours. Relays drop a lot that has not been filled for 30 minutes,
so the second loses the stripe that was under way: up to 17 GB, or 140 s. That is up to 17% of the last tenth of 1 TB, and 2% of that of 8 TB, which was not run.

No real client has resumed a true 8 TB, since no test network here admits one. `BenchmarkResumeOf8TB` runs the real scan and journal of 170,000 frames: 2.6 and 2.4 s on a busy machine.
`BenchmarkReopenHuge` reopens a recipient's 8 TB in 15 ms on ext4, but in 7 s on tmpfs.

## The soak

`batonlab play soak --seed 3001`, at commit da7122e. These are the first 100 of its 120 minutes, as the median node.

| Minute | Relay: MB, descriptors, log kB | Record node |
|---|---|---|
| 20 | 21, 116, 2 | 30, 194, 11 |
| 60 | 22, 124, 8 | 37, 190, 20 |
| 100 | 23, 120, 14 | 43, 201, 28 |

Logs gain a line for each delivery. A record node gains about 65 kB of memory for each, and had not levelled off. Its cache of records is bounded at 60,000 entries, which 290 deliveries
don't fill, and I take that for the cause. No heap profile confirms it.
