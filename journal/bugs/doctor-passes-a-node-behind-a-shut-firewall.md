# `doctor` passed a record node to which no user could connect
- Rows: new
- Scripts: doctor-passes-a-node-behind-a-shut-firewall, cut-off-record-node-says-healthy
- Tests: TestOldConnectionsDoNotShowThatARecordNodeIsReached, TestANodeCallsBackOnlyItsPeers, TestARecordNodeIsUnhealthyBehindAShutFirewallOrWithoutItsLine
- State: mended
- Cost: one new call between record nodes; without NAT loopback, `doctor` passes only once a peer is upgraded. Each health check costs up to two handshakes with each peer

Found by a model that tested the fix in doctor-without-nat-loopback.md, which caused it. A stateful firewall lost the rule that opened a node's port, and two minutes later `doctor` still exited 0.

That fix excused a failed call to the node's own address if its peers had called lately. But they call over old connections, which such a firewall lets go on. `doctor` now asks the peers to open a new connection, and excuses the failure only if one of them can. A peer calls back only a record node, at the address in the network's file. An older peer doesn't know the call, which counts as a failure, so the verdict is then the last release's.

The kind of error could not decide it: a router without loopback and a firewall may each refuse the call, or drop it.

`/healthz` still said ok. It now asks for the same call back, each time, so it keeps no state that could be stale. A call to the node's own address would have been cheaper, but most firewalls let that through, so `doctor` no longer trusts its success either.
A tester also found ok on a node that had lost its line. The missing calls are excused when the peers may be down, and nothing then asked whether the node could vote.
