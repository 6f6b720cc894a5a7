# Revoking a team's last member revoked the successor
- Rows: new
- Scripts: revoking-a-leaver-revokes-the-successor, old-deputys-group-brings-back-a-teams-last-member, team-revoked-as-it-was-sent-keeps-its-newcomer, revoking-a-leaver-bars-the-readmitted-team
- Tests: TestATeamOutlastsItsLastMember
- State: mended
- Cost: one more statement when a team loses its last member. Old record nodes and readers accept it

A model found it while it tested [the fix that bars a team by its name](revoked-house-in-another-form.md), which had caused it. The record showed only that a team had nobody left, and not whether the sender had typed the team or the person. So revoking Bob in version 1 revoked Dave, who had his job in version 2. With [the same check for plain sends](plain-send-named-a-revoked-team.md), it would also have refused those.

A revocation of people that empties a team now also revokes an id made from the team's name, which is nobody's key. The team is barred only if its last revocation lacks that mark.

We first thought of marking the revoked team instead. But then a team that 9f0f77b has revoked would pass with new members. As it is, every doubt falls on the side of refusing: a team is barred if 9f0f77b emptied it, or two commands at once did, or a revocation came before the send had named the member. A new field would have needed upgraded record nodes for a `revoke`.

The next model found three faults in our first form. The mark had the revocation's own seq, so a deputy on 9f0f77b counted it as a second person, and her group brought the leaver back. It now has the next seq. `revoke --to-any` with all of a team's members spared the team, and now bars it. And a team's bar was dated by each member's last revocation, so revoking a former member barred a team that had been let back. The team's revocation now has its own seq and date.

It also saw that a used link, which is a team of one in later versions, was no longer barred with its owner. Such a team gets no mark.
