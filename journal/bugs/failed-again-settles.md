# A send that failed settled a revocation
- Rows: new
- Scripts: failed-again-settles-a-revocation
- Tests: TestAHomeWithoutItsJournalsStillRefusesTheRevoked
- State: mended
- Cost: a send that is interrupted and resumed settles nothing, so `--again` is needed once more

A model that tested [the fix for restored homes](home-without-paths-regrants.md) found it. After a send with `--again` had failed, one without the flag went to the revoked person.

The check itself wrote the note. It is now written after the handoff.
