# The old files had a file as it was before its owner's edit
- Rows: none (found while A7 of the list at bb3da490 was mended)
- Scripts: none
- Tests: TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets
- State: mended
- Cost: an object that baton did not write is read once when it is set aside, and so is its copy

A model's new test gave up an edited file with `--replace`, and compared the old files with the edit. In a folder and on MinIO they agreed. On SeaweedFS 4.18 the copy had the bytes from before the edit, and the edit was then overwritten. A bare `CopyObject` did the same in 8 of 8 tries, with 13 bytes and with 1.3 MB, after a write at an offset through the filer.

**Cause.** baton took a copy of the right size for a copy.

**Fix.** The copy of any object that baton has not itself written is compared by checksum. If it differs, baton reads the object and uploads it over the copy, and compares again.

**Not taken.** Comparing every copy would read 12 TB more for each correction of a 6 TB master with only changes. Failing on a difference would leave the user to rescue the file, most likely by the same faulty copy.
