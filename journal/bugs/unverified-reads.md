# A proof's sample and a hash list were made of unverified bytes
- Rows: B9, D2 (moved away)
- Scripts: hash-list-of-other-bytes
- Tests: TestAReceiveReplacesNoFileThatItWasNotAskedTo, TestAGuardGivesOnlyVerifiedBytes, TestAHashListReplacesNoFileThatWasMadeMeanwhile, TestWhatARecipientKeepsBesideThePackage, TestAWatchDoesNotFetchAgainWhatIsMovedOnBeforeItsHashListIsWritten
- State: mended
- Cost: `send --mhl` reads a source whose times don't show every write once more, before the send

Found by a model that tested the user's files. `verify --files` disowned the sender's own folder, and `--mhl` exited 0 with the hash of bytes that were never sent.

**Cause.** Both read the files again after their check, and believed what they read.

**Fix.** A recipient reads both through the checksums of the verified pieces, so changed bytes give no sample and no list. A sender looks for changes after the
list's read, and not before. Where times can't tell, it hashes on both sides of the send.

The list's place was checked only before the work, and with exact spelling. It is now checked again before the rename, and a path that differs from the package's only in case counts as inside it.

A watch took a failed list for a failed delivery, though that was signed for, and fetched again a package that had been moved away. It now warns, and tells `received` with no list.
