# After one slip in a rescue's draft, the tools' advice keeps the network down for good
- Rows: none (found after bb3da490)
- Scripts: instead-can-never-rescue
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** hang (nobody can send, receive or sign; handed-off deliveries can't be collected). **Takes:** two record nodes gone, and one slip.
**Promise:** O11 ("With two nodes gone it needs `--rescue`").

**Steps.** Two of five record nodes die. The operator signs a draft that replaces them, with a typo in one new node's port. The three others approve with `--rescue`. The change waits for the new node. She signs again with the right card: `network change` refuses and points to `--instead`. She uses that, and the three approve with `--rescue`.

**Result.** The draft "needs the approval of 4 of the 5", and three exist. `network status` says only "needs `baton record approve` on 1 more of" the two dead nodes. The first draft can't take effect either, and `--instead` has overwritten its file. Every later draft is a rival too. The same happens with no slip if a draft to replace one dead node is waiting when a second dies and she signs one for both, or if a new node's machine is lost before the change (both reasoned).
The only way out is to delete `next.json`, which the manual allows only "if nobody got a draft". The manual does say that `--instead` needs four, but nothing says what to do here. Shown twice; right with no slip (`CONTROL=1`).

**Cause.** `Size.Closers(rival)` (`core/epoch/epoch.go`) is 4 of 5, and a rescue does not lower it. `Authority.Sign` (`role/authority/change.go`) marks the draft as a rival without asking how many nodes are left. `rollCall.steps` (`cli/operate/steps.go`) asks dead nodes to approve.

**Rule.** A rescue must have a way to correct its draft: let `approve --rescue` on all that are left stand for the rival's margin, with the risk stated. At least, `change --instead` and `network status` say that the draft can't take effect, and what to do.
