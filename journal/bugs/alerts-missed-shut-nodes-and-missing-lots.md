# No alert fired for shut record nodes, or for lots that were missing at a start
- Rows: new
- Scripts: shut-record-nodes-raise-no-alert, missing-lots-raise-no-alert
- Tests: TestAlertsReadARecordNodesHealthAndARelaysMissingLots
- State: mended
- Cost: operators must install the rules again

A model found both by running the rules in Prometheus, which nobody had done. Commit 9f0f77b has them too.

**Cause.** A firewall that refuses only new connections lets the nodes go on merging, so they stayed ready. The health check saw it, but no rule read that for record nodes. And the rule for a relay's disk read a counter of lost lots, which begins at zero after a restart.

**Fix.** The rules read `baton_healthy` and `baton_relay_missing_lots`. The Go test checks only that; the scripts have Prometheus judge them, in CI too.
