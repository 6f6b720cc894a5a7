# An update replaced the user's own files
- Rows: A1 of the list at 9f0f77b
- Scripts: the eight that end in `replaces-own-file`, update-overwrites-another-senders-folder, edit-during-an-update-is-destroyed, rerun-deletes-an-edited-cut-file, untouched-old-part-is-refused, revoked-old-folder-is-refused, single-file-is-listed-as-a-dot, refusal-advises-a-check-that-cannot-work, old-part-of-a-cancelled-version-is-refused, old-part-of-a-correction-is-refused
- Tests: TestAnUpdateDeletesOnlyTheSendersBytesThatItReplaces, TestAnUpdateJudgesAFolderByItsFiles, TestAPartWithoutSumsUpdatesAndItsEditsAreKept, TestAPartOfACorrectionWithoutSumsUpdates, TestReleasedVersionsGoOn
- State: mended
- Cost: every receive computes two CRCs (12 GB/s on one core) and syncs one more small file. An edited or damaged file needs `--replace`, and another home needs `check` first

Found by a model that tested updates. `--overwrite` replaced a grade of the user's, or all of another sender's folder, and signed. It took only a renamed or copied folder, a part taken first, a second drive, another home, a read error in the home, or 33 missed versions.

The update asked its notes which version had once gone to that path, and allowed every name of that version. With no answer it overwrote everything. Five earlier fixes had each added a guess.

Now the bytes decide. The record says whether a delivery is a later version. If so, a path is replaced only if it holds what some earlier version had there, or the user named it. The home keeps a sum of each verified file, before the first rename. Sums for old homes are derived from the marks.

What was tried on the way:
- The first trial chained one hash for each piece of a file. Each version cuts a file elsewhere, so a file had to be read once for each version, and two versions could not be compared. CRCs can be joined in any order, which solved both. They are no defence against forgery, and need not be: a forger would have to know the user's bytes.
- The plan was to delete the notes of arrivals. They stay, but only as a reason to keep a cut file, and for the page to offer a folder.
- An update that 9f0f77b had half done can't be proved by marks, since the neighbours are gone. Its remaining files count if they have their size and time. The stored test data has no times, and was refused, so a folder in which no file has its time goes by sizes, as that release would have.
- The refusal of cut files first applied to parts too, which an old test caught.

A second model then tested the fix, and found these:
- A file that was saved between its proof and its rename was lost. [The plan](update-stopped-halfway.md) checks each file again as it moves it (TestAnUpdateIsTakenBackIfTheUserSavesAFileDuringIt).
- The allowance for 9f0f77b's half-done updates also applied to this program's, covered cut files, and stored the user's bytes as the sender's. It now needs a merge without a plan, and stores nothing.
- A part that 9f0f77b had received was refused, since its edge pieces reach into files that are not there. Those pieces are now fetched (TestAPartThatHasOnlyMarksIsProvedWithTheRelaysHelp). A patch's pieces are put together from its own and its lender's.
- The relays can't help after a cancel or a revocation. Trusting the modification time was rejected: a tagger writes at a file's edge, and keeps its time. A proof by change times was built, [lost a user's file](old-notes-vouched-for-a-tagged-file.md), and was taken out. The home has nothing that depends on the edge's bytes alone, so the file is refused. old-part-of-a-cancelled-version-is-refused and copied-old-part-of-a-cancelled-version-is-refused show that, as expected failures.
- A package of one file was listed as ".", and the hint named a version that the user never had (TestARefusalNamesTheVersionThatTheUserSignedFor).

A user who is revoked from the earlier version gets no key, and the marks are keyed, so even a whole, untouched folder was refused. We had thought that no proof was left. But 9f0f77b also kept the lock for proofs with files, which comes from the plain bytes of the whole package. If the folder gives that lock, every file is proved. Its hints for single lots are too short to prove the rest of an edited folder.

A file of the right size is known to be in the way only after the download, so a second refusal can follow the first. The download is kept.

Checksums are no longer derived. Without one, an update [keeps what it takes away](../keeping-old-files.md).
