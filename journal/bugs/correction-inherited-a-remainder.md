# After a deputy's removal, a correction inherited only the time that was left
- Rows: new
- Scripts: none
- Tests: TestACorrectionInheritsTheWholePeriodOfAnExpiryThatWasRestated
- State: mended
- Cost: a version that was given 30 days, and two more on its last day, passes on 30 days and not two

The model that checked the promises found it. Two fixes caused it together. To [overrule a deputy's `expire`](removal-revives-a-failed-edit.md), the removal signs the expiry again, as the time that is left. A correction took the latest amendment for the version's period, so its data could be deleted weeks early.

`Record.Period` now gives the longest period that no later amendment has cut short, and a correction inherits that. It needs no new statement, so it holds in every home, and also if her overruled amendment gets onto the record late.

We rejected three other ways. A mark on the restatement would make a removal fail on record nodes that are not upgraded. A note in the home would miss a second computer. The longest period ever given would pass on a "never" that the sender had taken back.
