# A team's second signer was shown with an older version
- Rows: C4
- Scripts: second-signer-shown-with-old-version
- Tests: TestEverySignerOfATeamIsShownWithThatVersion
- State: mended
- Cost: none

A model that tested links and teams found it in `status` and the report. "Who has which version" went through the houses' lines, and a team's line has only its first signer's id.

Each member's receipt now counts for that member's line too. A member who has no line in the version shown adds no row, since the team has one.
