# A rerun destroyed objects that had been moved back from the old files
- Rows: A7 and A14 of the list at bb3da490
- Scripts: restored-prefix-is-destroyed-by-the-rerun
- Tests: TestACopyCountsOnlyWhileItIsThereAndUnchanged, TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets
- State: mended
- Cost: a rerun lists the old files. An object that was copied back, or whose copy bb3da490 made, gets a second copy

A model stopped an update, moved the old files back, and ran it again. 29 of 70 frames were then nowhere. The same model saw `--overwrite --replace PATH` keep nothing in a bucket.

**Cause.** `setAside` skipped each object whose ETag the notes had as copied, and never looked for the copy. And being an earlier version's outranked being named.

**Fix.** The note names the copy, and counts only while vouchers cover both the object and its copy in this run's listings. Nothing among the old files is overwritten for having the same ETag. A named file is always kept, by the [one verdict](../one-verdict-for-updates.md).
