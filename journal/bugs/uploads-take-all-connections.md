# Relays ran out of connections at about 150 sends
- Rows: D3 (K18)
- Scripts: rush-fills-a-relay, which runs the model; the real run needs 36 machines
- Tests: TestWaitingUploadsDoNotAllBeginWhenManyEndTogether, TestOnlyAsManyUploadsBeginAsTheRelaysHaveConnectionsFor, TestAStoppedUploadHoldsNoConnections, TestOneUserOrOneRegionCannotTakeAllConnections
- State: partly: in a rush one modelled relay still closes 66 connections that are in use, where ten closed 6,648. The real run was repeated only at low rates
- Cost: on a small network, sends beyond 128 to 256 wait in line, and only half as many begin within 30 s. A killed send keeps its place for 15 minutes

A model found it with 300 real senders among 60 relays. [Earlier mends](../relay-connections.md) made the senders back off, but admission counted only bytes, so every send began and all slowed down.

Record nodes now count the connections that running uploads keep to a reachable relay, and a new one waits in line at 256 of its 1,024. The earlier count found about one more place in use for each of those, and twice as many after a failure. Among 2,000 relays the limit is above the peak load.

Three details matter. An upload counts only while its sender gives signs of life, since a killed one stays admitted for three days. A node does not apply the rule to a grant that other nodes gave, or it would vote to end that upload. And for a user with few uploads, each other user counts for at most a twentieth, or one user's tiny offers would close the network.

A resumed send is admitted already, and does not wait.

## The runs

On real processes, 48 sends began at once among 24 relays with three open ports. 32 ran, 16 waited and were told why, and all ended.

`batonlab seeded busy --seed 7501` models the 300 sends, once each way:

| | Before | After |
|---|---|---|
| Transfers that failed | none | none |
| Median stretch of long sends | 1.067 | 1.052 |
| Median stretch of 20 s sends, with their wait of up to 103 s | 1.19 | 4.31 |
| Relays with no fault that a send dropped | 50 | 34 |
| Connections in use that were closed for room | 1,236 | **6,648** |

## Why the figure rose

A trial build counted each modelled relay's places every 10 s. It repeated the 6,648, and all of them came between 320 and 350 s, on ten relays. The long sends end together then, the waiting sends all begin, and the downloads do too.
The median relay's places in use went from 402 to 684 within 10 s, and connections in their first two seconds took the rest. The relays that fail at 300 s caused no closing.

**So an upload now counts twice in its first 30 s.** Half of the free places go at once, then half of the rest, and so on. Each row is one run of the same seed.

| | Connections in use that were closed | The longest overrun of a send |
|---|---|---|
| Before | 6,648 | 109 s |
| A crowded middle relay sends callers on to another | 4,889 | 109 s |
| That, and only 104 uploads | 2,152 | 250 s |
| That, and only 64 uploads | 60 | 407 s, and three receives missed the end of the run |
| **A new upload counts twice** | **66** | 142 s |
| That, and no further flow for 5 s to a relay that has closed an unused one | 33 | |
| Counting twice, and sending callers on | 10 | 142 s |
| All three | 11 | |

I had expected the popular middle relays to be the cause, and built the sending on first, with a test. It changes the wire, slows dials and does not reach zero either, so it was left out, as was the pause.

With the chosen rule no transfer failed. The median stretch of 20 s sends rose from 4.31 to 6.56, and the p99 of long sends from 1.10 to 1.24, both with their wait. Long sends' median stayed at 1.05.

**The goal that no relay runs out is still missed,** by one relay for about 20 s. Of its 66 closings, 55 were splices, whose callers can use another middle relay. Nothing counts the downloads, which is the next thing to try.

## 300 real sends at low rates

The real `busy` moves over 70 GB of packages, and does not fit one machine. A trial build of the lab played it with the same 60 relays, times, faults and seed, but with users' lines of 0.6 Mbit/s, and 200 MB at 10 Mbit/s for the crowd. Slow lines need fewer flows, so **this is an easier run**, and there was none without the fix to compare it with.

It had 16 shared cores, at a load average of 100 to 220. All 300 sends and 303 receives ended, and the checker found no violation in 1,802 commands. The longest `status` took 9.7 s, but those calls came after the peak. A relay needed at most 211 MB.
Relays closed 199 connections because an address was over its share of a crowded relay, and none at the limit of 1,024. Eight were splices, and one was a standing connection.
