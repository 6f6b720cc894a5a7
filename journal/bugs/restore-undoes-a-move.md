# A restored record node that nobody reached called itself healthy
- Rows: new
- Scripts: restore-undoes-a-move-and-says-healthy
- Tests: TestItsPeersCallsDecideWhetherARecordNodeIsReached
- State: mended
- Cost: none

Found by a model that restored a record node from a backup that was older than its move to another port. The node listened on the old port, `/healthz` said ok, and `doctor` advised opening the old port.

The node knew that its peers' calls did not arrive, but the health check ignored that. It now fails. `doctor` compares the port with the one in the epoch and gives the `record set --addr` command, and `restore` says that a later move must be repeated.

Having the node follow the epoch's port by itself was considered. But a router may forward one port to another, and `record set --addr` comes before the epoch that has the new address. So a port that differs is often meant, and the node does not guess.
