# A new record node never served
- Rows: C11
- Scripts: none
- Tests: TestANewNodeThatMissesTheStartOfItsEpochJoins, TestANewNodeThatRunsAsAServiceJoinsOrIsNamed, TestWhatAChangeOfKeysLeavesValid
- State: mended
- Cost: one more row in a new node's store

**Found** by models that tested changes of epoch. Three small causes stalled a change.

- A new node knew only in memory that it had copied the record. Restarted as the epoch began, it took itself for one that had lost its disk, and waited for more peers than ran. The store now says which epoch it was filled for.
  Lowering the need after any takeover was simpler, but would also have lowered it for a node that really lost its disk.
- A draft that was copied to `identity/network.json`, as the manual says for a service, was read without its draft. A node that no epoch names now takes that file as `--network` would.
- `record approve` of the draft that had just taken effect wrote it over the approval of the next one. It now says that it is in effect, and writes nothing.

**Later.** A second tester started the new node with the plain `network.json`, as the manual seemed to allow. It then calls itself retired, and nothing named it. `network status` now has a step for it.
