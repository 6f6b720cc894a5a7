# Lists showed less than `status` had shown
- Rows: A18, B7
- Scripts: none
- Tests: TestTheSendersOwnReceiptChangesTheOthersVersions, TestAStampChangesTheVersionsOfThoseWhoSeeIt, TestVersionsOfAnEarlierReleaseAreRenewed, TestListsShowAReceiptThatCameAfterTheRelease, TestWhoseReceiptCountsAndWhoSeesIt, TestAListLearnsTheEarlierTimeOfAReceipt
- State: mended
- Cost: A list reads a record again until a quorum has merged its stamps, about 10 s. After the upgrade each node renews its versions once, and lists read every record until a quorum has.

**Found by** the models that tested the record and checked clients' histories.

**How it showed.** `sent` and `inbox` kept a teammate `waiting` who had signed after the release, kept `in_custody` once the sender itself had signed last, and kept a later time than `status` showed.

**Cause.** Three guesses. A home took some released records for final, whatever their version. A node stored the version that all slices share only beside some recipient's own. And versions left out the stamps, from which the times come.

**Fix.** Only the version decides. It covers the stamps, so that of a whole record is the digest that nodes already compare. The shared one is always stored.
A store of an earlier release has its versions renewed in the background. Otherwise a node that fetched an old record anew would differ from the rest for good, and every list would read it.

**Not taken.** Hashing only the times that are shown would change a version less often, but costs a pass over every receipt at each stamp.
