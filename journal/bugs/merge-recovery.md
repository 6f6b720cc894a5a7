# The rerun of an interrupted merge moved the user's files
- Rows: A3
- Scripts: merge-hides-users-files, power-cut-after-merge, whole-receive-deletes-hidden-own-files
- Tests: TestARerunChecksWhatAFailedMergeLeftToMove, TestANameThatTheDiskFailedToStoreIsGivenAgain, TestOnlyAMergeOfAnEarlierReleaseIsNotDiscardedUnseen, TestAnInterruptedMergeMovesNothingOfTheUsers, TestWhatAnInterruptedMergeLeftIsCheckedAgain, TestFilesThatAnEarlierReleaseHidAreNotDeleted, TestPartialDataThatCannotBeExaminedIsKept, TestAReceiveThatIsRerunAfterAFailedSyncSignsOnlyForWhatIsOnTheDevice
- State: mended
- Cost: the rerun of a merge that was stopped among its renames copies the moved files again, and needs room for them; a resumed `--overwrite` of a folder with all the right sizes reads that folder again

Found by a model that tested `send`, `receive` and the user's files. A rerun exited 5, yet had moved a delivered folder, with the user's own work in it,
into the hidden folder, and a later run deleted that. It also gave changed partial data its final name unchecked.

**Cause.** A merge had a recovery of its own. It trusted the mark `sealed` for the bytes, and took whole folders back so as to rename them again, before any refusal.

**Fix.** That recovery is gone. A complete final tree is checked in place. Otherwise it is an ordinary resume, which first copies the moved
files back, and checks them with the rest. The hidden folder's removal is synced, so a power cut does not bring it back.
If an earlier release has already hidden somebody's files there, the receive names them and stops.
A model that tested the fix showed that the other ways of deleting partial data, which have no file list, still deleted them. Marks now hold a byte,
and a folder with an earlier release's empty `sealed` is left for the user to look through.

Taking back also cured a rename whose sync had failed, which a second sync does not write. Now the rename is made again only after the package is verified,
and only for what holds nothing else. Beside a folder that has gained other files, a name is made and removed. That rewrites a folder of one block,
and may miss in a larger one. So a run whose sync fails leaves a mark, and in a larger folder the rerun then signs nothing until the user's files are out of the package.
The trick is left for a run that was killed before it learnt of a failure, or could not write the mark.

The same code took any failed `Lstat` of a mark for "not there", and then discarded the partial data. That was found by reading. Only "does not exist" counts now.
