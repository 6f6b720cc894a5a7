# A relay stayed above a lowered capacity
- Rows: E4 (K24)
- Scripts: unsheddable-lots-leave-a-delivery-short, two-lowered-relays-hand-nothing-on, second-lowered-relay-keeps-its-excess
- Tests: TestRelaysHandOnWhatIsAboveALoweredCapacity, TestARelayKeepsWhatNobodyElseCanTakeAboveALoweredCapacity, TestCopiesThatNobodyHasRoomForGoOnCounting
- State: partly: mended where other relays have room for all of the relay's lots of a delivery, and for those of its full fellow holders
- Cost: those deliveries are `short` until their new copies exist. All of the relay's lots of a delivery are copied, though it may keep some

Found by a model that tested the operator's steps. A relay with 12 MB was given 2 MB, and an hour later still held 12. The first mend only made `relay set` say so.

A relay may drop a lot only once k others have it, and keepers make no further copy while the relay counts. That seemed to need a new kind of drain. It did not: an overdue holder already answers as draining for single deliveries, so every keeper understands that.
A relay above its capacity now does the same for enough deliveries to cover the excess. It deletes by the rule for surplus copies, after k others have proved the lot twice, ten minutes apart. Its own copy comes last in that rule's order. Two such relays can't count on each other, since each tells the other that it does not count.

In the test, two of five relays were within their capacity after 30 minutes. A relay hands on no delivery of format 1, whose copies are never surplus.

**The fix caused a wrong answer.** It first asked only whether there were enough other volunteers. A model that tested it lowered all four relays of a network. Nobody had room, all answered as draining, and `status` said "0 copies signed" for good, while a roll call counted three.
Every ten minutes a relay now works out, lot by lot, whether the others have room for all its lots of a delivery, and answers as draining only if so. Its roll calls give the same answer. Two relays that count on the same room find that out in the next round.

**That was too cautious.** A relay took every holder without room for one that is leaving too. A model that tested it lowered two of three holders beside one empty relay, and each waited for room for both. We let the relay with the lower id count on the other to stay, and undid that: `TestSurplusStaysUntilItsRoomIsWanted` then once kept ten surplus copies for ten hours. By reading, relays that were all too full could begin to hand on with no room anywhere. Asking each other who is handing on was weighed, but two that ask at once would both begin, and then both stop.

**Still open:** both relays keep their excess, though the empty one has room for both excesses (second-lowered-relay-keeps-its-excess). By reading, so does a relay with one spare beside it and a fellow holder that is merely full. A relay can answer as draining only for a whole delivery, so a mend needs that answer for single lots, which changes the wire.
