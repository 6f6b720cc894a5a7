# After the relays restarted, a small send crawled
- Rows: C5
- Scripts: none
- Tests: TestASendRegainsItsSpeedAfterEveryRelayHasRestarted, TestASmallPutToNearPeersOutlastsItsFirstFlows
- State: mended
- Cost: none

A model that tested restarts found a send of 1 MB that moved one piece in 10 s, with every relay up.

A dump of the scheduler showed begun pieces, open connections and no busy flow. Many flows that end at once look like a proxy that cuts connections, so each new flow was barred from work after 32 kB.
A home flow stays open when it is barred, and a small transfer dials no second flow to a near peer. A peer whose flows are all barred is now dialled.

The first guess, charges for puts that were never refunded, was wrong.
