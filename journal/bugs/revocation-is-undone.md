# A group, a link or a later version undid a revocation
- Rows: B2
- Scripts: group-brings-revoked-into-correction, group-brings-back-two-revoked, third-version-forgets-a-revocation, link-use-undoes-a-revocation, revoked-house-gets-a-new-link, revoke-misses-the-house-in-another-version
- Tests: TestOnlyANameLetsARevokedPersonIntoAnyVersion, TestNothingButANameUndoesARevocation, TestAHouseIsItsNameAsALinkAndAsATeam, TestWhoHasWhichVersion
- State: mended
- Cost: a group that was revoked as a whole no longer comes back as a group. A home reads its released deliveries of a path once more, since their cached answers followed the old rule

Models that tested the release found six ways in which a revoked person got files with no warning.

A correction has no line for the revoked, and turns a used link into a team. `send`, `add` and `revoke` each guessed from one record what had been lost.
`add` also guessed, from the order of the revocations, whether a group was meant to come back. That guess had been patched [four times](group-brings-back-revoked.md).

One function now folds all versions into the barred people and houses (`sender/barred.go`), and the guess is deleted. Only `add` by name lifts a bar. `--again` overrides it for one send.

Two simpler rules were rejected. "The latest version with a line decides" forgets a revocation in version 1 that is made after version 2 was sent.
"Revoked in any version is barred" can never be undone once that version has ended. So an `add` in one version must be ordered against a revocation in another, and only their dates can do that.
Both come from the record nodes' clocks, and a tie keeps the bar. `add` names a barred person again even if their line stands, and never uses the send's Seq, so the record shows which namings lift a bar.
