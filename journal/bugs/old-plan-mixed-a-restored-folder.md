# A stopped update mixed a folder that had been restored
- Rows: none; found after the list at 9f0f77b
- Scripts: old-plan-mixes-a-restored-folder, old-plan-mixes-a-folder-restored-in-place, stopped-update-misses-a-file-gone-from-an-added-folder, stopped-update-is-taken-back-into-another-folder
- Tests: TestAStoppedUpdateLeavesARestoredFolderAlone, TestAStoppedUpdateEndsAsOneVersionWhateverIsCopiedBack, TestAStoppedUpdateLeavesABackupThatWasCopiedOverIt, TestAStoppedUpdateLeavesAFolderThatWasRestoredAndEdited, TestAStoppedUpdateIsTakenBackIfAnAddedFolderHasLostAFile, TestAStoppedUpdateLeavesAnotherFolderOfItsNameAlone
- State: mended
- Cost: after a kill, each updated file that kept its size is read once more. Restoring or removing one updated file takes the whole update back

Found by a model that tested the fixes to updates. After a killed update, Bob restored version 1 from his backup. Receiving an invoice into the same destination then turned it into a mixture.

The stored plan, which was itself a fix, took a step for done if its file had left the stage and something had the final name. It then took the other steps.

The first fix dropped the plan if some step had begun and yet every path was as before. Dropping it at the first restored file would have left the folder half updated when the user had put back only one. Another model then copied the backup over the folder, which leaves the added files, and so the plan went on again.

Both choices were wrong, since the plan could only go on or be dropped. It can also go back: the old files still wait in the hidden folder. If one new file is gone or has given way to the old one, the update can't end wholly new, and so every other step is taken back. The same holds if all that was set aside is there again. Only files with the new version's bytes are moved, so an edit stays. The cause of the retreat is still on the disk after a kill, and the next run goes on with it.

A third model found two faults in that. An added folder is one step, and only its top was looked at. Now each of its files counts, and is taken back by itself if the folder has changed. And in another project's folder of the same name every moved file seemed removed, so the old files were put there. A folder that lacks what was moved, and has no file of the plan, is now taken for another one, and the plan waits.
