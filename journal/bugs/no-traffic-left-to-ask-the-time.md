# A relay just under its limit could not learn that the month was over
- Rows: new
- Scripts: none
- Tests: TestARelayJustUnderItsLimitCanStillAskTheTime
- State: mended
- Cost: a start within 128 KiB of the monthly limit may pass it by that much

A lead from a model that tested the operator's steps. Days in which a relay is off count only once the record nodes have told it the time. One that was past its limit had an allowance for asking, and one a few bytes under it had none, so it rested through 31 days of its own running. Every start now has enough to ask.
