# A repeated revoke missed a correction that had made no offer yet
- Rows: new
- Scripts: repeated-revoke-misses-a-starting-correction
- Tests: TestARevocationThatIsRepeatedDuringTheScanHolds
- State: mended
- Cost: none

A model that tested [an earlier fix](repeated-edit-changes-no-bar.md) found it. Bob was revoked in version 1, added to version 2, and revoked in version 1 again while version 3 compared its files. He got version 3.

A send ignored all revocations that it had seen at its start, lifted ones too, and a repeated one keeps its name. It now ignores only those that were in force.
