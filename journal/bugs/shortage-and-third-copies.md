# A shortage withheld, kept and deleted the wrong third copies
- Rows: A4 and parts of A13 of the list at bb3da490
- Scripts: unequal-disks-hide-a-shortage, exact-room-leaves-a-lot-one-copy
- Tests: TestAShortageLeavesNoStripeToTwoVolunteers, TestARelayChecksThatALotIsExposed, TestAShortageStaysAfterANightOrWhileTheNetworkShrinks, TestATrialOrderIsAnsweredAndNotTaken
- State: mended in part. Unequal disks, regions and uplinks still hide a shortage
- Cost: among very few volunteers, some third copies take room that second copies could use. An outage that deepens after its first hour can cost third copies, which are made again later

Models found these by reading.

| Fault | Fix |
|---|---|
| A shortage withheld third copies without the check that two volunteers can still be lost. Among four, two alone hold about 12 lots of a stripe that can spare 6 | `placement.Afforded` gives an exposed lot its third copy. The keeper orders only as many as it takes, and the relay checks each against the stripe's holders |
| Third copies waited 12 hours while the network went on shrinking | They also make way once a further twentieth of the volunteers have gone since the shortage's first hour. A night's outage is at its worst by then, and still deletes nothing |
| The simulator had one clock of shortage for all relays, and a real relay starts its own anew | Both use `repair.ShortageWatch`, one for each relay |
| A relay deleted each copy of a trade as it passed, and ordered the lot last | It reads and judges all of them, asks its machine whether it would take the order with that room, and only then deletes |

**Not taken.** A wait of 30 minutes for every shortage [widens the margin](../shrinking-network.md#what-stops-it-at-18-copies), but deletes in a night's outage. Counting lots with one copy or none as exposed would give third copies the room that those lots need.

**Left open.** Room should count each volunteer for at most one copy of everything. Followers know only the sum of all copies, so that needs a further figure from the record nodes. Counting the idle part of a large disk as promised needs none, but would show the operator a promise many times the true one. Capping alone is wrong too: with fewer volunteers than copies it reports a shortage on empty disks, so the demand must be capped at one copy for each volunteer.
