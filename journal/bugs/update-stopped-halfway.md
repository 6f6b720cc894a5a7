# An update could stop half old and half new
- Rows: A9 of the list at 9f0f77b
- Scripts: cancel-leaves-half-an-update, full-disk-leaves-half-an-update, update-across-a-mount-stops-halfway
- Tests: TestAnUpdateEndsWhollyOldOrWhollyNewWhereverItIsStopped, TestAStoppedUpdateKeepsWhatHasChangedSince, TestAnUpdateIsTakenBackIfTheUserSavesAFileDuringIt, TestANewerUpdateFirstFinishesAStoppedOne, TestAFileMayBecomeAFolder
- State: mended
- Cost: one synced file, and one more rename for each replaced or cut file, between which its name is missing. A rerun reads the staged files that had not moved. A cut file that can't be moved now fails the update, where it used to stay

Found by a model that tested updates. A cancel during the renames left 10,833 old frames and 1,167 new ones for good. A full disk and a mount point in the folder did the same until they were cured.

The moves obeyed the download's context, which a cancel ends. Their list lived only in memory, and a rerun asked the record before it looked at the folder.

The plan is now synced into the hidden folder first, and old files are moved aside there. A step that fails takes all earlier ones back. A cancel stops only the receipt. After a kill, any `receive` into the folder finishes the plan before it calls a node, and so does discarding the partial data. A mount point is refused before the download.

The first idea was to add the new names first, and take back only those. That leaves a mixture when a replacement fails, as in a read-only folder or across a bind mount, which has the same device number. Keeping the old files makes every step reversible, and the order no longer matters.
Ignoring Ctrl-C altogether was dropped too: after three seconds the command would have blamed a healthy disk. The moves get one more second, and then a warning says that the folder is mixed.

The rerun first took a file that lay aside for removed. `TestAnUpdateOutlastsAPowerCutAtAnyMoment` failed on Btrfs, whose log had brought a cut file back under both names. Each step now looks at the final name itself.

An update that 9f0f77b left half done has no plan. If its delivery has ended, `receive` now says that the folder is mixed, and keeps the rest.
