# A relay stayed above a lowered capacity
- Rows: E4 (K24)
- Scripts: unsheddable-lots-leave-a-delivery-short, two-lowered-relays-hand-nothing-on, second-lowered-relay-keeps-its-excess
- Tests: TestRelaysHandOnWhatIsAboveALoweredCapacity, TestARelayKeepsWhatNobodyElseCanTakeAboveALoweredCapacity, TestCopiesThatNobodyHasRoomForGoOnCounting, TestLoweredRelaysShareTheOnlySpareOne, TestALoweredRelayKeepsItsExcessUntilTheOthersAreUpgraded
- State: mended
- Cost: two more fields in a holder's answer. A relay may keep its excess until the other relays are upgraded

Found by a model that tested the operator's steps. A relay with 12 MB was given 2 MB, and an hour later still held 12. The first mend only made `relay set` say so.

A relay may drop a lot only once k others have it, and keepers make no further copy while the relay counts. That seemed to need a new kind of drain. It did not: an overdue holder already answers as draining for single deliveries, so every keeper understands that.
The second mend had a relay above its capacity do the same for enough deliveries to cover the excess. It deletes by the rule for surplus copies, after k others have proved the lot twice, ten minutes apart. Its own copy comes last in that rule's order. Two such relays can't count on each other, since each tells the other that it does not count.

In the test, two of five relays were within their capacity after 30 minutes. A relay hands on no delivery of format 1, whose copies are never surplus.

**The fix caused a wrong answer.** It first asked only whether there were enough other volunteers. A model that tested it lowered all four relays of a network. Nobody had room, all answered as draining, and `status` said "0 copies signed" for good, while a roll call counted three.
Every ten minutes a relay then worked out whether the others had room for all its lots of a delivery, and answered as draining only if so.

**That was too cautious.** A relay took every holder without room for one that is leaving too. A model that tested it lowered two of three holders beside one empty relay, and each waited for room for both. We let the relay with the lower id count on the other to stay, and undid that: `TestSurplusStaysUntilItsRoomIsWanted` then once kept ten surplus copies for ten hours. By reading, relays that were all too full could begin to hand on with no room anywhere. Asking each other who is handing on was weighed, but two that ask at once would both begin, and then both stop.

**The cause of both** was that a relay could answer as draining only for a whole delivery. It now names single lots, as many as cover its excess, and says that it is above its capacity.
It counts on another such holder only where that one's copy ranks before its own, in the order that surplus copies already have. So two that choose at once never count on each other, and each has the first claim to about half of their common lots. Once one is within its capacity, the other may take the rest. Where all relays are too full, they name just the copies that are surplus anyway.

Only keepers, repairing relays and relays that drop surplus heed those lots. The copy stays until k others have proved it, so users and roll calls go on counting it, and the delivery is no longer `short` meanwhile.
