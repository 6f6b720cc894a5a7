# Without record nodes, repair did not know that a delivery was widened
- Rows: B3
- Scripts: none
- Tests: TestAWideningOutlastsTheRestartOfTheLastHolder
- State: mended
- Cost: one new call among relays; if all keepers restart while the record nodes are down, the widening waits for those

Found by a model that tested custody. The last holder restarted while the record nodes were down, and refused the added volunteers for good.

Relays kept widenings in memory, and only record nodes gave them. A relay now keeps the sender's signed amendments, and asks the delivery's keepers for them when the record nodes don't answer.
Saving them would have served the holder, but not a new one, which has never heard of the delivery.
