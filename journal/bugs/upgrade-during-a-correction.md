# After an upgrade, a correction's rerun dropped a revocation or made one
- Rows: new
- Scripts: upgraded-rerun-drops-a-revocation, upgrade-revokes-whom-again-let-in
- Tests: TestASendCarriesOverTheRevocationOfAnEarlierRelease; the second has only its script, which needs the old program
- State: mended
- Cost: one more look at the series for each correction

A model that tested [the fix for missed revocations](revocation-misses-a-correction.md) found both. That fix had deleted two things that the new program no longer needs for its own work.

Without the look after the handoff, nothing carried over a late revocation by commit 9f0f77b. Without the journal's list of pardoned people, a resumed send of that commit revoked those whom `--again` had let in.
The look is back, and the list is read again.
