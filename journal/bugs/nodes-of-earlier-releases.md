# Nodes that ran with an earlier release did not start
- Rows: C12
- Scripts: root-run-node-fails-after-upgrade, late-v1-relay-lost-at-new-key, root-run-relay-has-no-backup, root-run-relay-after-its-disk-dies
- Tests: its scripts, TestTheMachinesZoneLoadsHoweverItsLinkIsSpelled
- State: mended
- Cost: none

**Found** by a model that tested upgrades.

- `run` under root dropped to the folder's owner, who could not open what root had written. It now stays root if the node's data is root's. Handing the files to the owner was the other way, but root would then change owners at a path that the owner chooses. `backup` follows the same rule: once it had the count of traffic, a tester found that it could not read root's. Another then took the store away, the only sign of root. The count of traffic is now such a sign too.
- A link to `zoneinfo//UTC` gave the name `/UTC`. The path is cleaned first.
- A relay's claim under format 1 only kept others out, so after `--new-key` its own invite counted as unused. It now joins by that claim, with an invite of format 1.
