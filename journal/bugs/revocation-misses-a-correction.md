# A revocation missed a correction that was under way
- Rows: B1
- Scripts: killed-correction-keeps-a-revoked-recipient, interrupted-correction-escapes-revoke, again-pardons-a-later-revocation
- Tests: TestARevocationHoldsWhereverACorrectionIsKilled, TestEditsOfAVersionSpeakOfACorrectionThatIsUnderWay, TestAgainOverridesNoRevocationThatIsMadeDuringTheScan
- State: mended
- Cost: `revoke`, `add`, `cancel` and `widen` list the user's deliveries, and read each one once in a home's life. A correction lists them four times, and names its recipients a few round trips later

Models that tested the release found it. `revoke` exited 0, and the person then received the correction.

Only the send carried a revocation over, and it can die after any look. The earlier fix had added one more look, which could not help.
`revoke` could not even warn, since a record names its successor only once that send has ended. And `--again` pardoned people, so it also pardoned their next revocation.

Now each side writes first and then reads the other (`sender/carry.go`). `revoke` finds unmarked versions in the user's list, and revokes in those whose sends had not ended when it began.
The send looks before it names anyone, and again before the handoff. With `--again` its journal keeps the revocations that it saw at its start, and it carries over any other. `cancel` and `widen` had the same blind spot, and use the same list.

A first trial revoked in finished versions too. That can start their `--keep` and delete data, so they only get a warning. Which sends have ended must be read before the revocation is written: read afterwards, a send that ends in between would count as finished.
A version that has named nobody yet gets the revocation ahead of the naming. That works because the send's naming has the lowest Seq.
The first version of this fix noted those revocations after the scan, so `--again` still overrode one that was made during it.

What is left:
- A `revoke` by commit 9f0f77b keeps the race.
- Revoking someone who is revoked already writes nothing. So a send with `--again` that is still scanning does not notice it.
