# A link that a correction had carried over could not be replaced
- Rows: E2
- Scripts: carried-link-cannot-be-replaced
- Tests: TestAHouseIsItsNameAsALinkAndAsATeam
- State: mended
- Cost: none

A model that tested links found it. After `revoke --to North`, `add --to-link North` exited 2 with "the name of a team and of a link", though the sender had never made a team.

A correction turns a used link into a team of one, and the check of names counted revoked lines. It now counts only those that stand.
The new link lifts the bar on the house, but not on the stranger who had used the old one.
