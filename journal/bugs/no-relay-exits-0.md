# `network status` exited 0 once every delivery was lost
- Rows: new
- Scripts: network-status-exits-0-with-no-relay
- Tests: TestANetworkWithNoRelayLeftStaysUnhealthyOnceItsDeliveriesAreLost
- State: mended
- Cost: none

Found by a model that stopped every relay. The command exited 75 while the verdicts were `unknown`, and 0 from when they were `lost`, so a monitor saw a recovery. The check counted only unknown deliveries. It now counts lost and endangered ones too.
