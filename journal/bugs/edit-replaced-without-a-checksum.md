# An update replaced an edited file of which the home had no checksum
- Rows: A14 of the list at bb3da490
- Scripts: none
- Tests: TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets
- State: mended
- Cost: a copy of a folder that has lost its times needs `baton check` first, if the home has no checksums

A model found this by comparing the promises of two releases. With the checksums deleted, an edit of the same size was moved to the old files, where the manual promises a refusal.

**Cause.** [An earlier trade](../keeping-old-files.md) let the size alone stand for the checksum.

**Fix.** Without a checksum the file must have the sender's time too, and is still kept. An edit that keeps both can't be told from the sender's file, and so is moved and not lost. The refusal's hint names `check`.
