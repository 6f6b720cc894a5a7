# With a slow clock, `log --since` left out the send's own offer
- Rows: new
- Scripts: slow-clock-drops-the-offer-from-log-since
- Tests: TestAWrongClockDatesNothingThatOthersJudge
- State: mended
- Cost: with a slow clock, `--since` may list an offer or a local line that is too old

Found by a model that tested the fix in wrong-clock-dates-statements.md, which caused it. With a clock that was a day slow, `log --since 12h` lacked an offer that was a second old.

That fix counted back from the record nodes' time, but a first offer and the home's own notes have the computer's date. Those lines are now listed if they are recent by either clock. The times that they show are still the computer's. The test covers the offer only.
