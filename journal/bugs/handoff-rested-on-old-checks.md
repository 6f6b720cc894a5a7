# The handoff rested on old checks
- Rows: A15 of the list at 9f0f77b
- Scripts: correction-is-handed-off-though-lost, growing-folder-is-sent-in-part, damaged-journal-hands-off-a-dead-version
- Tests: TestALossOfBorrowedLotsDuringTheUploadIsFoundBeforeTheHandoff, TestAFolderThatGrowsAfterItsLastReadIsNotHandedOff, TestAFileThatIsOnlyTouchedAfterItsLastReadIsHandedOff, TestNoBadBitInAnAttemptIsBelieved
- State: mended
- Cost: one more look at the names and times of all the source's files for each try to certify

Found by three models that tested corrections and a studio's work. A correction was certified 25 s after its borrowed data was lost. A folder that was still being copied went with 10 of its 15 files. And one bad bit in the journal gave a safe version with a root that no files have.

The lender and the source were checked when the last row had been read. For a small or slow send that is long before its end. Both checks now run before every try to put the certificate on record, beside the check for revocations. The journal's `attempt` file has a checksum. For the files of earlier releases, which have none, a rerun computes the root again from the recipe; no test covers that part alone.

Moving the whole check of the source to the gate looked simplest. But it may scan the source anew, while the upload may still encode rows for a new holder. So the gate only looks. If something was touched, the upload stops, the files are compared, and it resumes. A third touch counts as a change.

The checksum is a field of the file and not a trailer, so the format keeps its number.
