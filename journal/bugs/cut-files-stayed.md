# Cut files stayed, and the list of changes was wrong
- Rows: C2 of the list at 9f0f77b
- Scripts: part-then-update-keeps-a-cut-frame, power-cut-keeps-cut-files-later, case-renamed-folder-keeps-cut-files, cut-fork-stays-and-check-passes, cut-folder-with-ds-store-fails-check, killed-update-omits-changed-files
- Tests: TestEitherKindOfNoteLetsAnUntouchedFolderUpdate, TestADesktopsNotesInACutFolderAreNotExtra, TestAnUpdateEndsWhollyOldOrWhollyNewWhereverItIsStopped, TestReplacingANamedFileDeletesNothing
- State: mended
- Cost: `check` now counts a resource fork that was not sent as an extra file

Found by a model that tested updates. Cut frames stayed and were listed as removed, and a stopped update listed 99 of 300 changed frames.

A cut file was proved by marks, which were not synced and needed its neighbours. It was found by its old spelling, in a list that hid every `._` name. The list of changes came from the listings, and from what the last run had replaced.

Each file now has [its own synced sum](update-replaced-own-files.md). Folders are matched as the drive does, and junk is told by the sender's own rule. The list comes from the stored plan, and from the sums of the two versions for what a part brought earlier. What is still there is never called removed.

A cut folder goes if only `.DS_Store` is left. Deleting all junk would have been wrong, since it includes wastebaskets. Such a folder stays, and no longer counts as extra.
