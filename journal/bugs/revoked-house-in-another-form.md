# A revoked house came back as a team, with a new member, or with other capitals
- Rows: new
- Scripts: revoked-team-keeps-its-newcomer, revoked-house-returns-as-a-team, capitals-hide-a-link-from-revoke
- Tests: TestARevokedHouseStaysOutInEveryForm
- State: mended
- Cost: revoking a team's last member bars the team's name too

A model that tested [the fix for undone revocations](revocation-is-undone.md) found it. `revoke` said that the revocation held in the correction, and a new member still signed for the team.

That fix barred a house by its name, but compared the name only with links. That was deliberate, to spare a team whose only member had been replaced, and it made the message false. Half of its comparisons also ignored capitals, and half did not.
All now go through `sameHouse`, for links and teams alike.
