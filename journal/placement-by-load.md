# Placement at random by weight, or by two choices on live load

A keeper that picks by weight knows nothing of what other keepers have just ordered. The question
was whether asking two relays and taking the one with the shorter queue is worth it.

Three designs ran in the simulator on the peak load: 2,000 relays, 300 deliveries, 8 hours, seed 1,
one run each, about 2.67 million repairs. Commit `34060ed` has the losers:
`batonlab sim --for 8h --outages=false --variant two-choices`, or `blind`. They were not built into
the daemons. Two choices got its knowledge free and exact, at most one tick old.

| Design | Fetch, median | p99 | Longest | Mean backlog | Lots rebuilt | Extra calls |
|---|---|---|---|---|---|---|
| By weight alone | 20 s | 158 s | 1,378 s | 14,022 | 21 | none |
| Two choices on queue length | 20 s | 102 s | 1,378 s | 13,665 | 21 | 2 for each copy |
| **By weight, and a busy relay refuses** | 20 s | 112 s | 531 s | 13,858 | 12 | 1 for 77 copies |

Senders' stretch was 1.096 to 1.098 at the median in all three, over only 7 handoffs.

Refusing wins. It gets most of the gain at the p99, is the only one that bounds the tail, and costs
no call while there is no queue. The backlog hardly moves, because most of it is the wait for a
rebooting relay and not the fetch.

Two choices looked better at first: on 500 relays it had 40,000 copies short 2.6 hours after an
outage, where weights alone had 111,000 after 2.25 hours. That comparison led to the refusal.

On real processes, `BenchmarkRepairAmongSlowRelays` (since deleted; commit b613c1b has it) kills 6 of 24 relays while 6 others download at 500 kbit/s, and times about 50 copies. We ran it twice
each way on a loaded machine, with `placement.Busy` switched off for the second row. Every time includes the grace of 2 minutes.

| | Median | p90 | Last copy |
|---|---|---|---|
| A busy relay refuses | 155, 160 s | 220, 366 s | 520, 523 s |
| By weight alone | 175, 184 s | 487, 500 s | 674, 777 s |

The winner's weakness is a saturated network, where most relays are busy. On 250 relays at 10% churn
there were 5.5 refusals for each copy made. A refusal is one small call, and a keeper passes over
the relay for 3 minutes after it.
