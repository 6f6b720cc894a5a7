# The step that restores format 3 wipes a node's list of gateways, and a removed gateway serves again
- Rows: none (found after bb3da490)
- Scripts: mending-the-format-drops-the-gateways
- Tests: none
- State: mended
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** small leak (a removed gateway serves) and a wrong answer (the operator's status lists none). **Takes:** record nodes that ran f6dab36 in a network that began with format 3, and are upgraded with the manual's line `record run --network network.json`, which is also the step that `network status` names. **Last release:** right (tried one node at a time), so this is a regression.
**Promises:** GW7, O11.

**Steps.** Five f6dab36 nodes. Add a gateway, stop it, remove it. Upgrade the nodes, each with `--network` and the file as `network init` made it. Nodes with a list: 5 before, 0 after. The removed gateway starts, tells them its own old list, and /healthz is ok. With nodes that never forgot the format (`CONTROL=1`) it is refused.

**Cause.** `adoptNetwork` (`cli/operate/record.go`) now also stores `given` when it has a later format. `given` has only followed the node's epochs (`given.Follow`), not its lists, so the node's signed gateways and web list are overwritten. The same write loses them when the file has a later epoch (by reading, also in the last release).


**Fix.** `given.Learn(node.Network)` before the write.

That fix is made. It needs an old build, so the script is its test.
