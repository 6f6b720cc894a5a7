# A new delivery did not name those who were added to a finished one
- Rows: new
- Scripts: new-delivery-drops-the-added-unsaid
- Tests: TestANewDeliveryNamesThoseWhoWereAddedToAFinishedOne
- State: mended
- Cost: none

Found by a model that tested the commands against the manual. After everyone had signed, or with `--again`, a new delivery left out someone who had been added to the last, and said nothing.

[The earlier fix](restart-drops-the-added.md) hung that warning on the reason for passing a delivery over, and these two cases need no reason. The send now names them for its newest earlier delivery in any case.
