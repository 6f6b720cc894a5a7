# Commands overlooked a package's other versions
- Rows: C2, and part of A11 of the list at bb3da490
- Scripts: none; `cancelled-correction-ends-the-chase`, `wait-never-ends-after-a-correction` and `urgent-correction-is-followed-by-the-old-cut` showed it
- Tests: TestACancelledCorrectionEndsNoChase, TestAWaitCountsReceiptsForLaterVersions, TestAWatchReceivesNoVersionAfterItsSuccessor, TestNobodyIsReferredToACancelledVersion
- State: mended, but for two sentences of the page's form
- Cost: a list reads a replaced delivery's successors if neither it nor the cache has them. A receive of a replaced version reads one more record, for 3 s at most

A model found these. After a cancelled correction nobody was chased for the only live version. `status --wait` never ended once all had signed for a correction. After an urgent correction a watch received the old cut last, and a hook that copies by name kept the wrong frame.

**Cause.** Each asked only whether a successor had ever existed.

**Fix.** `Status.followedBy` decides for each recipient whether a later version has taken this one's place. Lists, `overdue`, the page and the wait all use it. A watch ends a version once it has received a later one, and deletes its partial data.

The field is `still_awaited`, and not its opposite, so that a reader who can't see the later versions, such as a proof, chases nobody.

**Not taken.** Letting the old version inherit the correction's urgency keeps both and their order, but makes the urgent one wait for terabytes that nobody wants.

**Left.** The page's form for a new version still says "Only what has changed is uploaded" when a browser's link or other regions make it upload everything, and does not show that the link opens in a browser.

**What a tester of the fix found.** One member's receipt for a later version counted for a teammate whom the earlier one named alone. And a sender who cancelled a wrong cut and added the house to the earlier version got nowhere: the watch skipped it, and the wait exited 0. Ignoring every cancelled version would be wrong too, since senders cancel delivered ones to delete their data, and the old cut would then arrive last. So the later naming decides. The tests are TestATeammatesReceiptIsNotThatOfOneWhoWasNamedAlone and TestTheSenderCanGoBackToAnEarlierVersionByAddingSomeone.
