# Buckets left out some of the folders' rules for updates
- Rows: C1 of the list at bb3da490
- Scripts: none
- Tests: TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets
- State: mended
- Cost: a version with only changes lists its earlier copies once more. An update reads a changed or cut object that no note covers

A model played the same stories in a folder and a bucket, and found six that ended differently.

| In a bucket | Cause | Fix |
|---|---|---|
| A house signed with the cut file in place | no counterpart of `refuseCut` | [one verdict](../one-verdict-for-updates.md) for both |
| A restored home left the cut object | only a noted ETag made an object a version's | the listing and the files' checksums do too, and those are in a backup |
| Going back took out what the later version had added | later versions counted for cuts | the same verdict |
| A watch failed every version with only changes | copies were sought only below this `--out` | all noted prefixes on that server, and all noted folders on disk |
| A damaged copy hid the frame that was put back | one candidate for each file | every candidate, the newest first |
| An update that could not end replaced objects first | the gap showed in its round | the recipe is held against the listings before the first write |

A bucket can't stage. So a needed object that has its size and is damaged still stops an update midway. All that was replaced is then among the old files, and a rerun ends once the file is put back.
