# Beside record nodes of an earlier release, a needed open port could drain
- Rows: A10 (a lead)
- Tests: TestNodesThatNameNoCopiesAreToldToUpgrade
- State: mended
- Cost: an open port's drain waits until a quorum of the record nodes is upgraded

A model that read the code gave the lead. It repeated with a relay that was upgraded before the record nodes, against the changelog's order.

**Cause.** A draining relay asks how many copies senders have asked for. Nodes of da7122e answer without that field, which read as none, so no [open port](open-ports.md) seemed needed.

**Fix.** The field is now always sent, and an answer without it does not count.
