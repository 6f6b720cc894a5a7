# Damage from before a record node's checksums is summed as it is
- Rows: K7 (damage before an upgrade)
- Scripts: old-damage-blessed
- Tests: TestRowsThatRepeatSignedOnesAreRebuiltAfterAnEarlierVersion
- State: a limit: no fix is possible for a node's own notes. The script checks that later damage is found
- Cost: one more pass over the store, in the background, at an upgrade from before da7122e

Listed by a model that read the journal, and then repeated on the real programs. A bit was flipped in the store of one of five nodes of commit 2609d00, which kept no checksums.
After the upgrade that node served on, where the manual says that a damaged node stops.

It was tried with every row of one bucket at a time. With `notes`, `live`, `roots`, `parties`, `members`, `claims` and `sums`, the node ran, and `inbox`, `sent`, `receive` and `status` were right.
With `index` it stopped. Such a node is one of the f that may lie, so a wrong answer takes more than f of them.

**Mended.** After it has verified the signatures, the first start now writes anew what only repeats them: the rows of `roots`, `releases`, `parties`, `members`, `withdrawn` and settled `claims`. It mends and does not stop, since a mistake in that check would stop all nodes at one upgrade.

**Why the rest stays.** The first start verifies all that is signed or hashed. A note holds the node's own clock readings, of which there is no second copy, so any value in range could be true.
Dropping such a store and catching up would lose the node's own votes, on all nodes at the same upgrade.
The flipped store is byte for byte what a sound node would have written a nanosecond sooner or later, so no program can stop on the one and serve on the other. A time that is off moves one node's vote, and a release takes four.
Stores of da7122e and later have checksums, so only an upgrade from an older release, or another program's write, has this gap.

The other two parts of the row are mended: a write that a share loses is found when the files are [read back](times-stood-in-for-bytes.md), and a source on Windows is read twice.
