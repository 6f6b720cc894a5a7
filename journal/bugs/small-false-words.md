# A removed deputy's exit code, the log's order and other small false words
- Rows: C9, K13, K16
- Tests: TestADeputyWhoIsRemovedDuringHerEditIsToldTheTruth, TestTheLogHasTheKeyBeforeTheReceiptBehindALateDatedEdit, TestACountThatRunsOutOfTimeIsUnknown
- State: mended, except that a dry run reads no files, and so can't see bytes that changed behind the same sizes and times
- Cost: a refused edit reads the record once more

Models found these in checked runs under faults.

- A deputy who was removed between her write and the command's last read got exit 3, though her edit was in effect. Any read after the write could fail so. The account now notes that a change is on record, and such a failure exits 1 and says so. That went too far for an edit whose checks were done; see edit-in-effect-called-a-failure.md.
- Removed a little earlier, she was told "no such attachment", or to send the package again. Both steps now ask the record for the reason.
- `log` put `signed` before `collected` when both were moved behind an edit with a later date. A recipient's statements shared one turn, so nothing broke the tie. Three earlier tests had missed it; it takes a naming of that very recipient that is dated after the receipt.
- `custody --timeout 1s` called a sound delivery `short`. A count that runs out of time is now `unknown`, unless it is already `safe`.

A second `revoke` was said to show too early a time of deletion. `TestASecondRevocationMovesTheTimeOfDeletion` tries that, and passed without any change.
