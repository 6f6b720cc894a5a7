# `doctor` failed a record node behind a router without NAT loopback
- Rows: C10
- Scripts: doctor-fails-a-node-without-nat-loopback
- Tests: TestItsPeersCallsDecideWhetherARecordNodeIsReached
- State: mended
- Cost: one new call between record nodes

Found by a model that put a record node behind such a router. All its peers reached it, and `doctor` exited 1 and said to forward the port.

`doctor` first called the node's own public address, and took a failure as the verdict. A failed call to itself is now only a warning if a peer can open a new connection to it. The first fix went by the peers' usual calls, which was wrong: see doctor-passes-a-node-behind-a-shut-firewall.md.
