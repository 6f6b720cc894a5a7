# Two downloads shut everybody else out of a gateway
- Rows: D3
- Scripts: two-downloads-shut-a-gateway, own-download-shuts-a-member-out-of-a-gateway
- Tests: TestAFullGatewayIsSharedEvenlyAndLetsEveryoneReachTheRecordNodes, TestIdleConnectionsToRecordNodesGiveWayToTheSameMembersNextCommand, TestAFullGatewayIsNamedAndTheTransferIsTold
- State: mended. A gateway with fewer than five connections for each member at work can't give everyone a quorum at the same moment
- Cost: a full gateway closes connections of whoever has most, and what was under way on them is sent again. A transfer that it has refused keeps to fewer connections for ten minutes. Members together have at most 10,240 connections, not 12,288

A model that tested the connections found it. On a gateway with 1,024 open files, two downloads kept a third member's send of 6 bytes out for a minute.

**Cause.** The gateway used the relays' pool for disk space, which can't take anything back. First comers kept three quarters, and everybody else got a 128th. That was two connections, which is less than a quorum.

**Fix.** A full gateway takes a connection back from whoever has at least two more than the caller. The same rule holds among members, among the keys that use one member's links, between a key's record nodes and its relays, and among the nodes. So a download can't keep its own receipt from the record nodes either. Strangers share their part likewise, by address. A gateway with too few open files now says so when it starts.

The tester proposed a floor of 32 connections. That would only have moved the number of members at which the gateway shuts.
Simply letting members fill the old pool would have failed too: the server keeps its last quarter from a crowded address, so a newcomer in the same office would have been closed before his handshake.
My first version passed the script, but with twelve transfers at once a member's `status` failed three times of three: his own download kept idle connections to the record nodes. A model that tested the fix found the same. Such a connection now gives way a second after its last answer, and a caller's first connection to each record node goes before all but one to relays. That error also blamed the record nodes, and now names the full gateway.
With 27 transfers at once, each had eight connections. Two of 18 sends then gave up, because they never reached enough volunteers together. A refused transfer now takes turns among the relays, as [behind a full proxy](proxy-limits-connections.md). In one run of each, all 27 then ended within 62 s, where the last had needed 110 s.
The Go tests need the new code, so only the script ran against the old code.
