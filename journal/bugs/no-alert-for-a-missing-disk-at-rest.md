# No alert fired for a relay whose disk went while it rested
- Rows: new
- Scripts: missing-disk-after-a-rest-raises-no-alert
- Tests: TestAnAlertSeesTheMissingDiskOfARelayAtRest
- State: mended
- Cost: one rule

Found by a model that moved a relay's store away outside its `--hours`. The relay then waited for its disk, off the network, and no rule's condition held.

The `baton_relay` metrics belong to a shift, so there are none between shifts, and every rule for relays read those. `baton_healthy` was 0 all along, but no rule read it. The new rule `BatonRelayCannotBegin` reads it whenever the shift's metrics are absent, so it doubles no other alert. The program did not have to change.
