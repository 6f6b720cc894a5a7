# Revoking a link's owner bars the house's other members
- Rows: new
- Scripts: leaver-who-used-a-link-takes-the-team
- Tests: none
- State: open; no fix was tried
- Cost: none

Found by a model that tested [the fix for teams](leaver-took-the-team.md), which caused it. Bob uses North's link, and Erin joins North in version 3. Revoking only Bob, in the link's version too, leaves Erin out of version 4, with a warning.

Revoking a link's owner now counts as revoking the house, so that the house gets no new link unasked. That rule does not look whether the house has other members by then. It stays, since the bug before it let a revoked house back in.
