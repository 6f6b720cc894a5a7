# A removed deputy's finished edit was called a failure
- Rows: new
- Tests: TestADeputyWhoIsRemovedDuringHerEditIsToldTheTruth, TestDesksAreJudged, TestOnlyTheRightRefusalIsExcusedAtADesk
- State: mended for `add`, `revoke` and `expire`. A `cancel` reads no record after its write, so it has no status to show, and exits 1 saying that it is on record
- Cost: a deputy's `revoke` reads the record once more

The checked runs under faults found it, after the fix in small-false-words.md. That fix made every "no such delivery" after a write exit 1, and its author had not run the long tests.

It covered two cases. If only the read for the closing status fails, the edit is whole and checked. It now exits 0, and shows the record that its check had read.
If the removal comes before the checks, she can't know whether another edit has outranked hers, or whether a correction escapes her revocation. Exit 0 would promise both, and exit 3 would call it refused, so exit 1 stays.
The checker had excused only the false exit 3 there. It now accepts these words once the removal has begun, and then demands that the revocation is in effect.

The first idea was to exit 0 whenever the edit itself returned no error. But a removed deputy's list of versions is empty, with no error, so her `revoke` would have skipped a correction in silence. It now checks last that she is still a deputy.
