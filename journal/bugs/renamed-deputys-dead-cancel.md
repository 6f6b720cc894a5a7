# A deputy's dead cancel returns when she is named again
- Rows: new
- Scripts: renamed-deputys-dead-cancel-returns
- State: open. Edits are refused until the delivery ends; no data is lost
- Cost: none

A model that tested the fix in removal-revives-a-failed-edit.md found it, and that fix caused it. Before, `deputy remove` finished the cancel, which was worse.

Her cancel has one vote when her removal is settled. Each node that restarts adopts it, in case it had voted and forgotten. Once she is named again, all nodes show it, so `add` and every later `deputy remove` exit 1.

The tester's idea was to adopt no cancel of a deputy whose removal is settled. It was not tried. By reading, a node that lost its disk would then deny a vote that she still holds, and with one liar her cancel could pass for one without a quorum.
A cancel that is bound to one naming of the deputy would end with it, but that changes the wire.
