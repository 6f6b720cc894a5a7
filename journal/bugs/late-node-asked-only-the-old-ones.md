# A new record node that was down during the change never joined
- Rows: none (a tester's find)
- Scripts: none
- Tests: TestANewNodeThatMissesTheStartOfItsEpochJoins, TestANodeSeeksTheNextEpochAtItsDraftsNodes
- State: mended
- Cost: none

**Found by** a model that tested the operator's tools.

**How it showed.** All five nodes were replaced, and one new node was down at that moment. Once the old ones were off, as `network status` advises, it said "is catching up" for good.

**Cause.** A node looked for later epochs only at the addresses of the epoch that it knew.

**Fix.** It also asks the nodes of the draft that its operator has approved.
