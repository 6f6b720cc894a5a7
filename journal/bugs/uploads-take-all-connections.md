# Relays ran out of connections at about 150 sends
- Rows: D3 (K18)
- Scripts: none; the real run needs 36 machines
- Tests: TestOnlyAsManyUploadsBeginAsTheRelaysHaveConnectionsFor, TestAStoppedUploadHoldsNoConnections, TestOneUserOrOneRegionCannotTakeAllConnections
- State: partly: admission now counts connections, but the real run was not repeated, and downloads are not limited
- Cost: on a small network, sends beyond 128 to 256 wait in line. A killed send keeps its place for 15 minutes

A model found it with 300 real senders among 60 relays. [Earlier mends](../relay-connections.md) made the senders back off, but admission counted only bytes, so every send began and all slowed down.

Record nodes now count the connections that running uploads keep to a reachable relay, and a new one waits in line at 256 of its 1,024. The earlier count found about one more place in use for each of those, and twice as many after a failure. Among 2,000 relays the limit is above the peak load.

Three details matter. An upload counts only while its sender gives signs of life, since a killed one stays admitted for three days. A node does not apply the rule to a grant that other nodes gave, or it would vote to end that upload. And for a user with few uploads, each other user counts for at most a twentieth, or one user's tiny offers would close the network.

A resumed send is admitted already, and does not wait.
