# Alerts, doctor and the health page passed a broken node
- Rows: B18
- Scripts: capped-relay-read-only-has-no-alert, no-quorum-without-alert, doctor-passes-broken-store, full-record-node-says-starting, two-cut-off-nodes-raise-no-alert
- Tests: its scripts, TestAnOperatorCanActOnWhatTheCommandsSay, TestAnAlertHoldsWhileOneOpenPortCarriesADelivery
- State: mended
- Cost: `doctor` waits for the peers of a record node that has just started, for up to a minute

**Found** by a model that tested the operator's tools. Each had the cause at hand, and did not look.

- `baton_record_ready` was a node's own word. It now also needs another node to have begun a merge from it within four rounds and 15 s, so the present alerts fire behind a firewall.
- `doctor` asked the relay for its status and read only its space. It now reports the relay's trouble.
- `/healthz` said "starting" before it asked, and `network status` preferred "catching up" to the node's account of its disk. `record run --network` also wrote the file that it had, and so exited on a full disk.

`doctor-passes-broken-store` now runs the relay as the folder's owner, and needs it to have trouble: run by root it has none since [another fix](nodes-of-earlier-releases.md).

**Later.** Under a monthly limit, a read-only disk fails the count of traffic first. The relay then takes no lots, so its store never notices, and `disk_ok` stayed 1. A tester of the alerts found that. The metric now covers the relay's folder too.

**Two more from a tester.** Two record nodes that were cut off together called each other, and so both counted as reached. A node is now ready only if those that call it make a majority with it. A quorum was not taken, since two dead nodes would then put the blame on all five.
And no rule read the record nodes' count of endangered deliveries, only the keepers' of lots, who don't count open ports. `BatonDeliveriesEndangered` does.
`doctor` called a record node from its own machine, and so passed one behind a closed firewall. The node now tells it if its peers answer and never call. `/healthz` stays as it is, since a restart would not help.
A tester's lead showed that it still passed for the node's first 55 s, which is when an operator runs it: a new node counts as reached, so that a restart raises no alert. The node now tells its own key that it can't say yet, and `doctor` waits.
