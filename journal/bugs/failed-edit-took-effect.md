# An edit said "is not changed" and took effect, and a late one showed beside the release
- Rows: B5
- Scripts: not-changed-then-changed, stalled-edit-shows-beside-release
- Tests: TestASplitVoteIsToldFromARefusalAndFromAnOutage, TestTermsThatCameAfterTheReleaseDoNotCount
- State: mended
- Cost: A split edit no longer says that it is void, also where it is.

**Found by** a model that tried the known limits on the real programs.

**How it showed.** `expire` said that the delivery "is not changed, and won't be", and the term then changed. Another slept for three days between its votes and its write, and left a term a month ahead on a released delivery.

**Cause.** Only a write that was itself split counted as unsettled. And a statement with a quorum's votes counted whenever it was written.

**Fix.** Every write that fails with passing trouble is unsettled. That was the first plan, and is not enough: a node that has seen the statement can gather the three honest votes, add its own, and write it at any time.
The sender can't tell that node from an honest one that has voted to release. So the message is gone.

Each vote to release says the highest number that its node had seen. Terms above that of n-q+f+1 voters don't count. Terms that a sender was told of as in effect are on a quorum before it votes, so they are never void.
A lapsed revocation of a signer that is written so late still shows. Old stores have revocations beside a release that exited 0, and those must stay in effect.
