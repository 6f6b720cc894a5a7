# New record nodes called data lost whose holder was only away
- Rows: new
- Scripts: new-record-nodes-call-resting-data-lost
- Tests: TestANewNodeVouchesForNoTimeBeforeItsEpoch
- State: mended
- Cost: after most nodes are replaced, a receive waits for data that is truly lost, where it might have given up

Found by a model that replaced all five record nodes. While the new ones waited for approval, a delivery was handed off, its lots moved, and their holder stopped. The receive exited 4, and succeeded once the relay was back.

A receive gives up only if the nodes vouch that no relay has left since the handoff. A node dated its list of departures from its first start, though no relay checks in with it before its epoch. The list now begins when the node joins.
