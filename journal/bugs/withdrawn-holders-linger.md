# Keepers counted a withdrawn relay's copies for ten minutes
- Rows: B3
- Scripts: none
- Tests: TestTheLotsOfWithdrawnHoldersAreRepairedFirst, TestAHolderThatAnswersOffTheRosterIsReplaced
- State: mended
- Cost: a holder that only the record nodes can't reach is replaced after 15 s off the roster, where it had ten minutes

Found by a model that tested custody. `status` said `endangered` at once, and nothing was repaired for ten minutes.

A keeper counted any holder that answered, until it had been off the roster that long. Recipients don't look there. It now counts only for the 15 s that a returning relay needs to be listed, or as before while the record nodes are down.
