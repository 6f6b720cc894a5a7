# The page said what was not so, in small ways
- Rows: P10, P11, P13
- Scripts: none
- Tests: TestASendersPageCatchesSlips, TestARecipientsPageDeletesAndMarksOnlyWhatItShows, TestWhatWasInTheWayCanBeReplacedAfterARestart, TestAnEditThatUnticksEveryRegionIsInEffect, TestMembersWhoAreEditedOutOfATeamCanBeEditedBackIn
- State: mended
- Cost: none

A model that tested the page in Chromium found these.

| It showed as | Cause | Fix |
|---|---|---|
| A finished row listed a revoked recipient, and not the added one | its names were the form's | they follow the record |
| Regions stayed though an edit unticked them | a restriction can only be added to | such an edit begins anew |
| Members who were edited back into a team stayed out | an edit's `add` kept out those who were revoked alone | an edit names whom its form names |
| A double click on Stop or Remove hit the next button | a row's buttons move | they ignore a second click |
| "Saved" stayed on a file that the page had replaced | it went by names and sizes | a download tells earlier rows what it has replaced |
| "Mount the drive" for a revoked recipient | hints were matched by the flag that they name | that hint has words of its own |
| A team merged with another of its name | `add` does that | the page asks first |
| An error changed a path's case | a style raised every first letter | only baton's own words are raised |
| After a restart, the first "Replace them" failed | the row kept the question, and not its files | it keeps both |
