# Damage from before a record node's checksums is summed as it is
- Rows: K7 (damage before an upgrade)
- Scripts: old-damage-blessed
- Tests: its scripts
- State: open: no fix is possible for a node's own notes, and users got right answers
- Cost: none

Listed by a model that read the journal, and then repeated on the real programs. A bit was flipped in the store of one of five nodes of commit 2609d00, which kept no checksums.
After the upgrade that node served on, where the manual says that a damaged node stops.

It was tried with every row of one bucket at a time. With `notes`, `live`, `roots`, `parties`, `members`, `claims` and `sums`, the node ran, and `inbox`, `sent`, `receive` and `status` were right.
With `index` it stopped. Such a node is one of the f that may lie, so a wrong answer takes more than f of them.

**Why it stays.** The first start verifies all that is signed or hashed. A note holds the node's own clock readings, of which there is no second copy, so any value in range could be true.
Dropping such a store and catching up would lose the node's own votes, on all nodes at the same upgrade. Rows that only index signed ones could be built again; that was not tried.
Stores of da7122e and later have checksums, so only an upgrade from an older release, or another program's write, has this gap.

The other two parts of the row are mended: a write that a share loses is found when the files are [read back](times-stood-in-for-bytes.md), and a source on Windows is read twice.
