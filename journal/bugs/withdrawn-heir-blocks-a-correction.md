# One withdrawn recipient blocked a correction for everyone
- Rows: new
- Scripts: withdrawn-signer-blocks-a-correction
- Tests: TestADeputysAdditionStaysHersInLaterVersions
- State: mended
- Cost: one more query for a correction that inherits its recipients

A model that tested the operator's tools found it. `send --replaces` exited 2 with only an id, and `--dry-run` had passed.

Inherited recipients were looked up like named ones, for whom a withdrawal is the user's mistake. The send now leaves withdrawn heirs out, and names them.
