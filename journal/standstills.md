# Queues excuse no standstill

This goes on from [one clock](one-clock.md), whose patience ended the jam and could then stall a send for 70 s. It also has why the slowest short sends of `fleet-1000` had become slower, and the rules that were taken out.

## Method

A log line each second with the sender's state, and one for each spare and each feeding, with the lot's holders. One run of a workload then explains all its slow sends, where `--trace` needs a run for each.
Figures are from the seeded host unless said. "The suite" is 18 of the `send-` and `parity-` scenarios, on 2 to 8 seeds each.

## A minute for a tiny package

The limit grew with the waits that had ended, up to a minute. After a few paused relays, a send of 4 MB among two that withhold waited that long for each round of feeding.

| Design | Why or why not |
|---|---|
| A ceiling by the package's time on the sender's link | Not built. The senders of `busy-relays` need 4 s each, are in a true jam, and must not feed |
| A budget for feeding that grows while the link is idle | Not built, for the same reason: they idle for 80 s |
| **Queues count only while the upload advances** | Kept. In a jam something arrives somewhere all the time, until so little is left that feeding it is cheap. Withholders stop everything |
| The same, by forgetting the waits at a standstill | `jam` had 3.2 drops, and 2.4 if they are kept: one pause in the tail made the whole roll call impatient |

So the stake sets the patience with no number of its own. A standstill is 2 s and a few round trips with nothing gained, or 10 s on one machine.
At first it also allowed a usual wait. Then the last piece of a send in `full-uplinks` waited 10 s beside an idle link.
A holder that is fed now gets all the rows that it lacks. It had got one row, and then a new clock.

| | Before | After |
|---|---|---|
| Longest idle link when holders turn to withholding after waits of 8 s (`TestLongWaitsExcuseNoStandstill`) | 44 s | under 11 |
| `send-two-hoarders` | 41 s | 20 |
| `send-all-hoarders`, two seeds | 26 and 36 s | 11 and 17 |
| Real processes: 4 MB, two of five relays deny every piece, the sender is killed, and then all relays. Six reruns | 3, 27, 51, 51, 63 s, and one not done after 100 | 18, 21, 24, 28, 29, 45 s |

On one machine a send among withholders still goes in rounds of 10 s, since a new spare gets its own wait.

Two faults of the clock came out of `send-crawling-entries`. Each feeding in a lot restarted the clock of a holder that was already being fed, and so did a lower row that came out later.

## The slow sends of `fleet-1000`

I took them for the price of that patience. They were not. Every holder that such a send waited for was outbound-only, had taken all its pieces, and never said so.
When 5% of the relays vanish, so do the middle relays of as many connections. The holder still answered pings on a flow through its other middle relay, so it was not down. But a relay's word counts only on the home connection, which was closed after 30 s of silence.

A flow to a spliced peer is now closed if it leaves a ping unanswered for 2 s while the peer is heard on another. I first did that for all peers, but a slow flow's pong may fairly wait behind its own bytes, and direct flows share one fate.
`send-lost-middles`, 12 seeds, has a worst stretch of 2.15 without that rule and 1.31 with it.

The next slowest had spares that pulled a row every 1.5 s from a crowded relay. No row was late, and the sender's idle link needed 0.3 s for them all. It now feeds a holder that owes more than it has paid, if that ends sooner.
In six seeds of `fleet-100` that showed nothing beyond the noise (p90 1.48 for 1.52).

| `fleet-1000`, sends | Worst of 20 s | Worst of 1 to 5 minutes |
|---|---|---|
| Before, seeds 1 and 2 (p99) | 3.46 | 1.52 |
| Those flows closed, and the standstill: seed 1 | 2.39 | 1.33 |
| Also no blame in a queue: seed 3001 | 2.59 | 1.61 |
| Also that feeding: seed 3002, read while it ran | 2.01 | 1.30 |

A run takes over half an hour, so these are single runs on different seeds, with other changes between them.

## Drops in a jam

Seeds 1 to 3 of `jam`. Runs of nearly the same code differ by about 0.4.

| | Drops a send | Median, worst |
|---|---|---|
| With [rows in order](rows-in-order.md) | 3.3 | 1.229, 2.33 |
| A slow audit is allowed the queue's time too. That had been 400 of 980 spares | 1.7 | 1.229, 2.15 |
| The rescues, the expiry of waits and the forecast deleted | 2.5 | 1.241, 2.87 |
| Nobody is blamed for a row while there is any queue | 1.3 | 1.251, 2.47 |

Most of the blamed were *fast* relays with a full uplink, whose own requests waited behind it. That last rule had once cost the guard on `small`, by shielding a crawling holder. Now seeds 1 to 3 had a worst short send of 1.34 with it and 1.45 without.

### After a minute at a third

All that made `jam-throttled` slower, since feeding beyond the budget had relieved the relays. Seeds 1 and 2; before, three seeds had 1.42 and 4.1 drops.

| | Median | Drops | Extra bytes: median, p99 | Parity built |
|---|---|---|---|---|
| As above | 2.02 | 1.7 | 16%, 27% | 24% |
| Stuck holders fed beyond the budget again | 1.67 | 1.5 | 19%, 47% | 28% |
| "Behind" put back | 2.22 | 2.4 | 16%, 29% | 24% |
| No building from a usual wait of 2 s, unless some holder is outbound-only (**kept**) | 1.61 | 2.1 | 15%, 25% | 14% |
| The same from 1.2 s | 1.54 | 1.5 | 16%, 26% | 4% |
| From 2 s, and fed beyond the budget | 1.40 | 1.7 | 18%, 38% | 13% |

A build costs reachable relays one more copy of the row, to save the sender a tenth of it. 1.2 s is usual on a quiet network with pieces of 1 MiB, so that would stop builds there too.
The price is the sender's own parity: in plain `jam` the extra bytes rose from 10.5% to 12.3%.

| Also tried | What happened |
|---|---|
| No blame for a holder that has two thirds of its rows | 1.0 drops with the next rule, but `send-crawling-entries` went from 1.50 to 1.65 |
| With an idle link, always feed before blaming | `send-two-gulpers` took up to 83 s |
| In a queue, save the budget for the end, and suspect nobody | 1.9 drops against 1.7 |

## Each rule taken out

| Without | What happened | |
|---|---|---|
| Eight rescues at a time | Nothing in the suite. Feeding beyond the budget now needs a standstill, which took the worst extra bytes of `busy-relays` from 24% to 16% | deleted |
| The expiry of waits | A standstill does its job | deleted |
| "Behind": no lots or rows for a relay that would be late | Four scenarios of the suite got quicker | deleted |
| The forecast of what most holders owe | `send-half-unsigned` has a median of 1.39 for 1.86. A busy machine gets twice the spares, which it then drops | deleted |
| A clock for the sender's link beside that of the upload | No change | deleted |
| A builder's time to dial | No change | deleted |
| No blame for a row that a late holder lacks too | Nothing in the suite, but 8 of 300 seeds of `random-harsh` stalled or never ended: a withholder had passed the row on once | kept |
| A longer wait for a holder that is being fed | Nothing in the suite, but among withholders a sound one was replaced | kept |
| Doubt of holders that were late, or that nobody follows | `send-hidden-pairs` misses | kept |
| One taker for built parity | `send-healthy` and `send-hidden-pairs` miss | kept |
| The early picks as they were made, and not only as a pool | 1 MB takes up to 11 round trips | kept |
| A second builder | `parity-builders-die` has 1.048 for 1.036 | kept |
| Lots whose puts are late; pieces that wait once a lot was refused; dealing in rounds | Nothing in the suite, which has no single copies, full relays or waits in line | kept |

Without the forecast, `send-low-limit` gave spares to sound holders in 2 of 12 seeds, as it had before. A user's limit also holds for what comes in, and the receipts' proofs held up the holders' other frames.
Waiting while proofs keep coming gave 4 of 12. Counting the receipts' bytes as part of the backlog gave none of 24.

So six rules went, with the threshold for a jam and the list of rows in a debt, and four came. The package has 2,960 lines against 2,889 at commit 2609d00, and 3,033 before this work. Turns on few connections, which that commit lacks, take about 100.

## Left open

- **`small` has become slower.** On seeds 3001 to 3003 the worst short send was 1.37 before this work, 1.38 after its first part (1f7a78e), 1.59 with the changes that followed to placement, builders and flows, and 1.48 with the rest of this work.
  Sends of five minutes went 1.033, 1.034, 1.039 and 1.041 in the median. Which change did that is not known. Some sends are up to 15 s over 1.02 times their need, where 10 are allowed.
- **At the onset of an overload** the first waits have not ended yet, so nothing is usual, and a send in `full-uplinks` takes about 20 spares in its third second. The deleted forecast had damped that. That scenario missed its goal on 8 of 16 seeds before this work, and its first seed only just passes now.
- **`jam-fast`** still drops 4.4 sound relays a send. Its log is unread.
- In `jam`, the largest cause of drops that is left is a receipt that waits behind its relay's full uplink.
