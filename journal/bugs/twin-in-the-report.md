# The report called two corrections "this one"
- Rows: new
- Scripts: twin-corrections-are-both-this-one
- Tests: TestOnlyOneOfTwoCorrectionsWithOneNumberIsThisOne
- State: mended
- Cost: none

Found by a model that sent two corrections of one delivery at once. Both are version 2, and the report compared numbers, so someone who had signed only for the other stood beside "this one". It now compares deliveries, as the page did.
The CSV's `recipient_has_version` stays a number. Its `recipient_state` says whether that person has signed for this delivery.
