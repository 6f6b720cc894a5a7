# A stopped update took its own folder for another
- Rows: none; caused by the fix in 8bc528ea
- Scripts: stopped-update-disowns-its-own-folder, disowned-update-loses-the-base-of-its-changes, stopped-update-disowns-an-emptied-folder
- Tests: TestAStoppedUpdateKnowsItsFolderByTheUnchangedFiles, TestAStoppedUpdateKnowsItsEmptiedFolderEvenOnAnotherDrive, TestAnUpdateWhoseFolderIsGoneNeverDeletesTheOldFiles, TestAnUpdateThatIsTakenBackKeepsAnOldFileWhoseNameIsTaken
- State: mended
- Cost: five more syncs for each update, and an empty hidden file in its folder meanwhile

A model found this while testing [an earlier fix](old-plan-mixed-a-restored-folder.md). Version 2 changed one reel and added another, and the update was killed between them. The user deleted the new reel. baton then called the folder gone, and advised deleting the hidden folder with the only copy of the old reel. With `--changes-only`, the rerun dropped the plan and failed for lack of that reel.

The folder was known only by the files that the plan moves, and a small update may have none of those left in place. The first fix also looked for a sample of the files that stay, and still failed for an emptied folder.

The folder's inode was considered and not tried. baton reads none on Windows, a FAT drive does not keep them, and a new folder often gets the number of one that was just deleted.

Now the update puts a marker with a random name into the folder before it stores the plan, and removes it after the plan. The folder is the plan's own if it has the marker. The sample is gone. If the user deletes the marker, the plan waits as for a missing folder, and receiving that version again updates the folder by its bytes.

The advice to delete the hidden folder is given only if no file was set aside. Three more ways deleted such files: discarding the partial data, receiving again while the folder was away, and taking an update back after an edit of a new file. All now first move them to `baton-old-files-*`.

A failed sync leaves the plan, and so the marker. TestAnUpdateEndsWhollyOldOrWhollyNewWhereverItIsStopped now allows that one file, and only while a plan names it.
