# A stopped update took its own folder for another
- Rows: none; caused by the fix in 8bc528ea
- Scripts: stopped-update-disowns-its-own-folder, disowned-update-loses-the-base-of-its-changes, stopped-update-disowns-an-emptied-folder (open)
- Tests: TestAStoppedUpdateKnowsItsFolderByTheUnchangedFiles
- State: partly mended; open where the folder has no unchanged files, or has lost most of them
- Cost: each update examines up to 32 more files, and stores their names, sizes and times in its plan

A model found this while testing [an earlier fix](old-plan-mixed-a-restored-folder.md). Version 2 changed one reel and added another, and the update was killed between them. The user deleted the new reel. baton then called the folder gone, and advised deleting the hidden folder with the only copy of the old reel. With `--changes-only`, the rerun dropped the plan and failed for lack of that reel.

The folder was known only by the files that the plan moves, and a small update may have none of those left in place. The plan now also names a sample of the files that stay. A folder that has at least half of them, with their sizes and times, is the plan's own. One of many is not enough, since two projects can share a logo.

The folder's inode was considered and not tried. baton reads none on Windows, a FAT drive does not keep them, and a new folder often gets the number of one that was just deleted.

A folder with nothing left to know it by is still taken for another. Its old files stay in the hidden folder. Undoing the earlier fix would cure that, but would again put one project's files into another, which is worse. The inode together with the folder's birth time might tell the two apart.
