# `autosend` called a card sent that had not gone
- Rows: A6 and part of A14 of the list at bb3da490
- Scripts: killed-autosend-calls-a-dead-delivery-handed-off
- Tests: TestAHookHearsOfAHandoffOnlyWhileItIsTrue, TestARepeatedHandoffCannotWipeTheNextCard, TestOnceFailsIfACardComesOrChangesDuringTheRun, TestACardIsNotSentOnceItsDeliveryIsGone, TestTheNextCardNeedsAMarkerOfItsOwn, TestNeitherAChmodNorARenameRenewsAMarker, TestALateResourceForkIsSent, TestAnEditIsNotHiddenByANewPattern, TestAPatternForAFolderHidesNoCardOfThatName, TestACardWaitsForAClipUnderAnExcludedName, TestNoStoryLosesOrLeaksACard
- State: mended
- Cost: each unsigned card takes a read of the record and a count of its copies at each start, hour and list. A hook misses a handoff that is no longer true. Without `--when`, an excluded file that keeps changing delays its card

Models found it as testers, in nine scripts. Monday's event had a hook wipe Tuesday's card. `--once` exited 0 with a card that was renamed during the run, and `--list` said `sent` of a new card under an old name. An expired delivery was called handed off, and half a clip replaced a whole one under an old marker.

**Cause.** The list read notes, the exit code read the run's memory, and the event came from three places. None looked at the card or the network again. A marker only had to exist. Bytes were not compared if a pattern was new, and what was excluded was not seen at all.

**Fix.** Rules 1 and 2 of [the five](../five-rules-for-cards.md). A card that `Audio/*` empties because it is called `Audio` now fails, and says why. A clip that is written into an excluded folder is still not seen, since such a folder may be a share that hangs.
