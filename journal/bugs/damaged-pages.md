# A damaged page hung or crashed a record node
- Rows: C10
- Scripts: damaged-node-never-exits, running-damage-fills-memory
- Tests: TestARecordNodeDoesNotStartOnADamagedPage, TestALargeStoreHasItsPagesWalked, TestGrowingMemoryFindsTheDamageUnderACommit, TestGrowingMemoryFindsADamagedLeafOfALargeStore
- State: mended
- Cost: one more pass over a cached file of up to 256 MiB at the start, and a read of a larger one's branch pages. A commit keeps a copy of its keys

**Found** by a model that read other projects' reports on bbolt. That library checks no bound: it follows a cycle of pages for ever, and allocates what a damaged count says. Its own check runs in a goroutine where a fault is fatal.

**Fix.** The start first walks the pages itself, with every bound checked, and exits 5 with the hint about a damaged file.

**Large stores.** Walking all of many gigabytes would hold up each start for minutes on a spinning disk. But only branches lead anywhere, and all of a tree's leaves are on one level.
So the start reads the branches and skips that level, and the scrub walks each part's leaves before it reads their rows. Until its first pass has come by, a write that meets a damaged leaf can still use much memory before it fails.

**The first fix was not whole.** A tester flipped 548 bytes at random, and two still hung the start: one in the list of free pages, and one in a small bucket that lies inside its parent's page. The walk now has both, and runs before bbolt reads that list.

**A running node never exited.** A tester zeroed the first two pages. bbolt panicked with a lock held, the node took that for damage, and then waited for the lock in order to close the file.
It now tries for 10 s to end in order, and then exits all the same.

**Damage while it runs.** The same tester damaged a page's count of further pages, and a branch, while the node ran. The next commit then fills the memory, or a read overflows the stack. The next start names the damage, and no wrong answer was seen.
At first no fix was built. bbolt does not tell which pages a read or a commit will use, so the node would have to walk to every key itself first, and a goroutine that allocates without end can't be stopped.
The packaged unit therefore limits the node to 75% of the memory and no swap, and restarts it. That was checked only with `systemd-analyze verify`, not under a running systemd.

A later fix stops the process, since it can't stop the goroutine. Four times a second the node reads how much heap and stack it uses. From 128 MiB on, each doubling makes it walk the pages as a start does, without waiting for the commit, and damage ends it at once with exit 5. Growth alone never stops it, so a busy node only pays for a few walks in its life. The script is right for both kinds of damage.

**Large stores, while they run.** In a store of over 256 MiB that walk skips the leaves. Reading them all would take longer than the memory lasts, and even the 256th part that the scrub reads is too much for each key of a commit. But a leaf leads nowhere, so only a commit can run away on one, when it frees the page. And a commit's keys are known. The node now notes them, and first walks to their leaves and the neighbours into which bbolt may merge those. The unit keeps its limit, since a damaged length can still make one large allocation between two looks.
On a real node with a store of 290 MB, the earlier program passed 1.5 GB in two of three runs. This one exited 5 in four of four.
