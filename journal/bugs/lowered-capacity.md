# A relay stayed above a lowered capacity
- Rows: E4 (K24)
- Scripts: none
- Tests: TestRelaysHandOnWhatIsAboveALoweredCapacity, TestARelayKeepsWhatNobodyElseCanTakeAboveALoweredCapacity
- State: mended, where other relays can take the lots
- Cost: those deliveries are `short` until their new copies exist. All of the relay's lots of a delivery are copied, though it may keep some

Found by a model that tested the operator's steps. A relay with 12 MB was given 2 MB, and an hour later still held 12. The first mend only made `relay set` say so.

A relay may drop a lot only once k others have it, and keepers make no further copy while the relay counts. That seemed to need a new kind of drain. It did not: an overdue holder already answers as draining for single deliveries, so every keeper understands that.
A relay above its capacity now does the same for enough deliveries to cover the excess. It deletes by the rule for surplus copies, after k others have proved the lot twice, ten minutes apart. Its own copy comes last in that rule's order. Two such relays can't count on each other, since each tells the other that it does not count.

In the test, two of five relays were within their capacity after 30 minutes. A relay hands on no delivery for which there are too few other volunteers, since that would only leave it `short`, and none of format 1, whose copies are never surplus.
