# The network on one machine killed a stranger, did not restart, and outlived the demo
- Rows: B16, D10
- Scripts: dev-down-kills-a-stranger, dev-up-waits-for-a-resting-relay, demo-hangup-leaves-nodes
- Tests: its scripts, TestDevUpResumesANetworkWithAWithdrawnRelay
- State: mended; outside Linux `dev down` still takes the lock's word
- Cost: none

**Found** by models that tested the operator's tools.

- `dev down` killed the process whose number stood beside a node's lock, which may be an earlier run's or another namespace's. On Linux it now kills only the process that the kernel shows holding that lock.
- `dev up` waited for every relay to be listed. It no longer waits for one that a record node refuses for good.
- `demo` did not clean up on SIGHUP. It does, unless that signal is ignored.

A later tester showed the same wait for a relay that rests outside its hours. `dev up` now asks such a relay, and goes on without it.
