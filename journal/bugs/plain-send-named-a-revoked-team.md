# A send without --replaces could name a revoked team
- Rows: new
- Scripts: plain-send-names-a-revoked-team
- Tests: TestARevokedHouseStaysOutInEveryForm
- State: mended
- Cost: such a send exits with 1 until it has `--again`

A model found this gap in [the fix for corrections](revoked-house-in-another-form.md). The check for a plain send compared only people and links, so a revoked team passed if its members were new. Both checks now use one function. `RevokedError` lists the team's members as its people, since the page and Go programs leave recipients out by those fields.
