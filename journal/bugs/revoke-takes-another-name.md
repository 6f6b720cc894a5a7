# Revoking one person revoked a whole team
- Rows: new
- Scripts: revoke-takes-the-team-of-another-name
- Tests: TestARevocationSparesATeamThatHasAnotherNameOfThePerson
- State: mended
- Cost: a member whom a group or a list holds only by id no longer takes a link that has its contact's name, just as a typed id does not

A model that tested the clients found it. Bob's id was also the contact "South Sound", and `revoke --to bob` revoked that team. The delivery could then count as delivered, and be deleted before the others had it.

A name in a group must also revoke the link or team of that name. The code got those names back from the ids, and so took every name of each id. It now takes the names that were typed, or that the group or the list holds.
