# The region with the better relays got all copies
- Rows: A1 of the list at bb3da490
- Scripts: region-with-faster-relays-takes-all-copies, very-slow-region-is-dropped, one-slow-server-holds-the-send
- Tests: TestAnUploadBearsEveryPromisedLossOnUnevenNetworks, TestNoThirdOfAFewUnequalRelaysTakesASmallPackage, TestThreeShiftsCoverEveryHourOfEveryLot, TestSlowHoldersInAnotherRegionAreWaitedFor, TestKeepersSpreadWhatTheSenderLeftInOneRegionOnceThereIsRoom, TestWhatTheOtherRelaysHaveNoRoomForIsNamed
- State: mended
- Cost: a send waits until the slower regions have one copy of each lot, and a small one uses two thirds of few relays. Keepers add a fourth copy to a lot that bb3da490 left in one region

A model found it with 24 volunteers, of whom the eight in one region had 17 times the disk and 5 times the line. That region had every copy of 24 to 37 of 69 lots, and its loss lost a `safe` delivery. Unequal relays also broke the chance for a third (1.2% among nine), and the holder for every hour.

**Cause.** Region, hours and spread were costs, and a slow relay's cost is multiplied by up to 16 or more. Keepers left the sender's copies alone.

**Fix.** They are [conditions](../conditions-of-placement.md) now, in the upload and in repair. What can't be met is said.
