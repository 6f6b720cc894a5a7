# A relay that was leaving for its hours kept no reserve of its monthly limit
- Rows: new
- Scripts: end-of-hours-drops-the-limits-reserve
- Tests: TestARelayThatLeavesForItsHoursKeepsEnoughOfItsMonthToHandOn
- State: mended
- Cost: none

Found by a model that tested the volunteer's tools. Three holders had hours and a monthly limit, and recipients downloaded in the last ten minutes of those hours. The holders served them up to the limit, and rested with 51 of 70 lots handed on. `custody` said `lost`, and would have for up to 31 days. Commit 9f0f77b has it too.

A relay that had begun to leave ignored every later judgement but the order to rest, so that it would not turn back. It therefore never learned that its limit had become short, which is what makes it serve only other relays.
It now also takes that one change of reason.
