# Relays ran out of connections at about 150 sends
- Rows: D3 (K18)
- Scripts: none; the real run needs 36 machines
- Tests: TestOnlyAsManyUploadsBeginAsTheRelaysHaveConnectionsFor, TestAStoppedUploadHoldsNoConnections, TestOneUserOrOneRegionCannotTakeAllConnections
- State: partly: the number of uploads is bounded, but modelled relays still run out of connections in a rush, and the real run was not repeated
- Cost: on a small network, sends beyond 128 to 256 wait in line. A killed send keeps its place for 15 minutes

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

**So the goal that no relay runs out is missed,** and that figure got worse. We did not trace why. The hundred long sends end together, so the waiting ones probably all begin at once, just as 200 downloads do.
The rule stays because nothing else bounds the uploads, and the model never showed the real slowdown. The next things to try are to count downloads, and to let waiting sends in gradually. A run takes 40 minutes, so neither was tried.
