# Record nodes that wait to join outvote the real ones in the alerts
- Rows: none (found after bb3da490)
- Scripts: waiting-record-nodes-outvote-the-alerts
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** wrong answer (a lost delivery pages nobody, and three false pages come instead). **Takes:** rare: more nodes wait in a draft than serve, as in a move to five new machines with one old node down, and Prometheus scrapes them. It lasts as long as the approvals take.
**Promise:** O16.

**Steps.** One record node is dead. A delivery is lost, and four volunteers are up. Five new nodes run with the draft and `--metrics`.

**Result.** `BatonDeliveriesLost` does not hold. `BatonTooFewVolunteers`, `BatonTooFewOpenPorts`, `BatonRelaysFull` and `BatonShortOfSpace` do, falsely. Without the new nodes (`CONTROL=1`), only `BatonDeliveriesLost` holds. Shown twice. With five beside five, every figure is halved, and removed nodes that still run should count in the same way (both reasoned).

**Cause.** `registry.Service.Collectors` (`role/registry/metrics.go`) exports zeros from a node that is in no epoch, and `packaging/alerts.yml` takes the median over all that are scraped.

**Rule.** Only a node that serves exports the network's figures.
