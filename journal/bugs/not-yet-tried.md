# Known bugs that have no script, and no attempt yet
- Rows: K1, K2, K6, K8 to K11
- Scripts: none
- Tests: none
- State: open: not tried yet
- Cost: none

These come from earlier pages of the journal. None has been repeated on the present code, and none has a test that shows it.

| Row | Bug | Page |
|---|---|---|
| K1 | Two withholding relays of five stall a send for 70 s at a time. Commit b567e40 has a fix, which rewrites `upload/late.go`. | [one-clock](../one-clock.md) |
| K2 | Queries pass their 15 s, and a first `inbox` of thousands gives up. | [ten-years](../ten-years.md) |
| K6 | Simulated long attacks and doubled churn come near a loss. Admission can promise more than is kept. | [collusion](../collusion.md), [admission](../admission.md) |
| K8 | Another local user can be first to use the page's address. | [web-page](../web-page.md) |
| K9 | A few members can use up a node's budgets, a relay's month, or more space than they were admitted for. | [lying-nodes](../lying-nodes.md), [relay-shares](../relay-shares.md) |
| K10 | Deliveries of format 1 lack protections. | [format-2](../format-2.md) |
| K11 | Waits on full relays, needless mends, and bytes that travel twice. | [surplus](../surplus.md), [overload](../overload.md) |
