# A cancel that was running was called interrupted
- Rows: new
- Scripts: none
- Tests: TestAnAddBetweenACancelsVotesAndItsWriteSaysThatItMayStillRun
- State: mended
- Cost: none

A model that checked clients' histories saw it. An `add` came between the votes for a `cancel` and its write. It was rightly refused, but said that the cancel "was interrupted".

The record nodes show only the open votes, which look the same whether their command runs or has died, perhaps in another home. The error now names both.
