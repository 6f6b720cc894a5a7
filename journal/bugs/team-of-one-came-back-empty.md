# A team of one came back without its member
- Rows: new
- Scripts: team-of-one-comes-back-without-its-member, old-team-of-one-comes-back-without-its-member
- Tests: TestWhoComesBackAfterARevocation, TestAReleaseAcceptsARemovalsDecisionsAndWholeTeams
- State: mended
- Cost: one more statement in the revocation of a team of one

A model that tested the clients found it. After `revoke --to Sound`, whose only member was Bob, `add --to-any Sound=bob,dave` called Bob "revoked alone" and left him out. Any revocation of one person counted as aimed at that person.

If the team is meant, the revocation now has a second id, which is nobody's key. `RevokedAlone` is unchanged, so programs of 9f0f77b bring him back too.

We first meant to take a missing vacancy for "the team was meant". That would let back a person whom 9f0f77b has revoked singly, and a link's revoked owner. So a team of one that 9f0f77b has revoked still comes back without its member, with the warning: its record does not say which was meant.

Nor does its home, going by its code. `revoke --to Sound` and `revoke --to bob` sign the same statement, the kept proposal is named by keys alone, and the home's log of edits has no revocations. Any rule that brings Bob back after the first command does so after the second, which is a leak.
