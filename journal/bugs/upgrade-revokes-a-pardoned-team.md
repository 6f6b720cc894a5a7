# After an upgrade, a rerun revoked a team that --again had let in
- Rows: new
- Scripts: upgrade-revokes-a-team-that-again-let-in
- Tests: TestAnEarlierReleasesPardonCoversTheTeam
- State: mended
- Cost: none

A model that tested [an earlier fix](upgrade-during-a-correction.md) found it. The journal of commit 9f0f77b lists the people whom `--again` let in, but not their teams, which are now barred by name. The pardon now covers the teams for which the send names those people.
