# A stopped update mixed a folder that had been restored
- Rows: none; found after the list at 9f0f77b
- Scripts: old-plan-mixes-a-restored-folder
- Tests: TestAStoppedUpdateLeavesARestoredFolderAlone
- State: mended
- Cost: the files of the plan are read once more in a restored folder

Found by a model that tested the fixes to updates. After a killed update, Bob restored version 1 from his backup. Receiving an invoice into the same destination then turned it into a mixture.

The stored plan, which was itself a fix, took a step for done if its file had left the stage and something had the final name. It then took the other steps.

The plan is now dropped if some step has begun and yet every path is as it was before the update. Dropping it at the first restored file was considered, but that leaves a folder half updated when the user has put back only one file. So a folder that is restored and then edited at a path of the plan still gets the remaining steps.
