# An ETag that outlasts an edit lost the edit, and gave wrong receipts
- Rows: A7 of the list at bb3da490
- Scripts: update-deletes-a-file-edited-on-seaweedfs, receipt-for-a-file-edited-on-seaweedfs, fixed-etag-hides-a-changed-object
- Tests: TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets, TestAnEditThatKeepsTheETagVoidsTheNoteOfAStoppedReceive, TestACommitReadsWhatWasTouchedSinceItWasWritten, TestAnEditDuringAnUpdateIsNotOverwritten, TestASourceWhoseTimeAloneChangesIsTouched, TestNotesWithOnlyETagsOpenAndVouchForNothing
- State: mended, except for an edit that keeps the ETag and the size within two seconds of the last write
- Cost: one more request for each object that is replaced or has parts, and a second line of notes for each object. What bb3da490 noted is read once more, and so is an object whose join a stop has interrupted

A model edited files through SeaweedFS's file system, which keeps the ETag. An update overwrote the edit with no copy, and a house signed for an edited clip. Behind a proxy with one ETag for all objects, a send mixed two versions.

**Cause.** Notes, the last listing, conditions and a source's fingerprint all went by the ETag.

**Fix.** A `voucher` has the ETag, the size and the time, and is the only way in which the package knows an object again. [The decision](../knowing-an-object-again.md) has the options.
A rerun no longer trusts an object for its write's token alone, since an edit keeps that too.
