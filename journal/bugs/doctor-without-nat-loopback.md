# `doctor` failed a record node behind a router without NAT loopback
- Rows: C10
- Scripts: doctor-fails-a-node-without-nat-loopback
- Tests: TestItsPeersCallsDecideWhetherARecordNodeIsReached
- State: mended
- Cost: a port that was shut less than a minute ago gives only a warning

Found by a model that put a record node behind such a router. All its peers reached it, and `doctor` exited 1 and said to forward the port.

`doctor` first called the node's own public address, and took a failure as the verdict. The node already knows whether its peers' calls arrive, and that now decides. A failed call to itself is a warning if the peers have called lately. It stays a problem if the node has had no word from them, since the node then can't tell.
