# An approval of format 3 on a node that still runs bb3da490 says "approved", and status asks for it again for ever
- Rows: none (found after bb3da490)
- Scripts: approval-is-unseen-by-the-last-release
- Tests: none
- State: mended
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** small: a stuck change with wrong advice. **Takes:** the program's file is upgraded, and the node is not yet restarted. The changelog's table does warn of it; the commands don't. **Last release:** right.
**Promise:** design/operating.md: "`record approve` refuses on a node that still runs an old program"; `network status` names the next step.

**Steps.** A network of format 2 runs bb3da490. With the new program: `network change --format 3`, and `record approve` on all five. Each exits 0 with "This node has approved it". Nothing happens, and status says "needs `baton record approve` on 3 more". Restarted first (`CONTROL=1`), it takes effect.

**Cause.** `Node.Approve` (`storage/nodedir/epoch.go`) writes approved-format.json, which bb3da490 never reads. `checkRunningProgram` (`cli/operate/format.go`) lets bb3da490 pass, since it knows format 3.

**Fix.** Refuse there too if `state.Admits == 0`, which marks exactly the programs that don't read that file.

That fix is made. It needs an old build, so the script is its test.
