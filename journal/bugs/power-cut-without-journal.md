# A power cut put a signed-for package back into the hidden folder
- Rows: A7
- Scripts: power-cut-without-journal
- Tests: TestEverythingIsSyncedBeforeItGetsItsName
- State: mended
- Cost: three more syncs of a folder for each receive; in a merge, one for each folder that is moved or left

Found by a model that tested `send`, `receive` and the user's files, on ext4 without a journal, in 36 of 36 cuts.

**Cause.** Only the folder that the last rename leads into was synced. The disk then had the package in two places, and `e2fsck` kept the hidden one.

**Fix.** The moved folder, which names its parent, and the folder that it left are synced too, before the receipt. The new place goes first, so that a cut between them loses nothing.
