# A queued download lost its data behind a partial partition
- Rows: A8 of the list at bb3da490
- Scripts: none
- Tests: TestAQueuedDownloadKeepsItsDataWhileItCannotReadTheRecord, TestWithKeep0NoKeyIsCollectedWithoutALease
- State: mended
- Cost: with a `--keep` under 30 minutes, or an end that is as near, a receive waits for its first read's confirmation and one write before it begins

A model that tested the record cut a watch off from two of five record nodes, for longer than a lease. Its running download kept its data past `--expires`. The paused one was deleted.

**Cause.** A hold read the record from a quorum before each renewal, and gave up if that failed. A running download only writes, and three nodes that have its report are enough to block a release.

**Fix.** While no quorum answers, a hold signs by its last read, every 90 s.

An earlier model had measured a second gap: with `--keep 0`, a receive ran for 0.7 to 1.8 s before it had a lease, and could show as `receiving` meanwhile. The lease was asked for beside the key and the first pieces, and competed with them on a slow line. It now goes first. Its test only pins that order: it passes without the wait too, since on an even line the lease won the race before. The gap was not measured again.

**What is left.** A receive can't have a lease before its first calls have reached the nodes. If the last receipt comes within those round trips, it exits 3 with nothing fetched. Waiting for the lease in every receive would not narrow that, and would slow all others. A hold that has never read the record still signs nothing, since it does not know the recipient's step or state.
