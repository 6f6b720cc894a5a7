# An update replaced an edited file of which the home had no checksum
- Rows: A14 of the list at bb3da490
- Scripts: none
- Tests: TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets
- State: mended, except where the times show nothing
- Cost: a touched file needs `baton check` first, if the home has no checksums

A model found this by comparing the promises of two releases. With the checksums deleted, an edit of the same size was moved to the old files, where the manual promises a refusal.

**Cause.** [An earlier trade](../keeping-old-files.md) let the size alone stand for the checksum.

**Fix.** Without a checksum the file must have the sender's time too, and is still kept. The refusal's hint names `check`. An edit that keeps its time, or lies in a folder where no file has the sender's time, can't be told from the sender's file. It is moved, and not lost.

**Two tries failed** on the stored data of 9f0f77b, whose folders have lost their times, as any plain copy does. Demanding the time everywhere refused them. Running `check` of the earlier version first gave one folder its checksums back, but not the one that a kill had left as a mix.
