# A part was fetched again, or left hidden data behind
- Rows: D2
- Scripts: killed-part-leaves-its-hidden-folder, part-killed-beside-files-leaves-its-folder, kill-at-the-seal-keeps-a-whole-part
- Tests: TestAKeptPartIsCheckedThoughItsPiecesHoldOtherFiles, TestTheHiddenFolderIsNamedBeforeItIsMade, TestAMarkIsNeverEmptyUnderItsName, TestPartsOfAPackageResumeMergeAndLeaveNothingHidden
- State: mended
- Cost: with `--only`, 64 bytes of notes and two more hashes for each piece that also holds unwanted files

Found by the models that tested the user's files and the known limits.

**Resuming.** A kept piece is checked by sealing it again, which takes all its bytes. With `--only`, a piece that also holds an unwanted file was therefore never kept.
The ledger now has a witness for such a piece: its hash, and a hash of that with its wanted bytes. A rerun checks the bytes against the witness, and the witness against the lot's root.
Witnesses follow the old ledger in its file, so one of an earlier release reads as it is.

**Leftovers.** Each selection has a hidden folder of its own, and the whole package's receipt left the others. It now deletes those of the same delivery in the same destination, unless one is in use.
A later model killed a part while it made its folders. The home noted the hidden folder only after that, so it stayed. It is now noted first.

The next model found two more kills that left a folder.

| Killed | Cause | Fix |
|---|---|---|
| while it examined the files that were there | the folder was made before that, and noted after | it is noted before it is made, unless something has its name already. A refused receive now notes its drive too |
| between creating the mark `sealed` and writing it | an empty mark is an earlier release's, whose folder may hold the user's files and is never deleted | a mark is written as `NAME.new` and renamed. The script aims its kill at either name |

The mark's text is not synced, so a power cut may still leave it empty. The folder then stays, and a warning names it.
