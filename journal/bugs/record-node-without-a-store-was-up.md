# A record node whose store was gone counted as up until somebody wrote
- Rows: new
- Scripts: record-nodes-without-a-store-count-as-up
- Tests: TestARecordNodeIsNotReadyOnceItsStoreIsGone
- State: mended
- Cost: a record node reads its store's marker whenever it judges its own state

A model unmounted two stores on a quiet network. `network status` said "5 of 5 nodes up", and the next receive failed. Commit 9f0f77b has it too.

**Cause.** The node went by its last commit and by the free space, and the bare mount point had plenty.

**Fix.** It also looks for the marker. A disk that fails only on writing still shows at the next write.
