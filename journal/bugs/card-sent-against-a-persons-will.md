# `autosend` sent what a person had kept back
- Rows: B1 of the list at bb3da490
- Scripts: autosend-misses-what-another-run-has-sent, upgrade-lets-a-held-card-go, upgrade-calls-own-versions-by-hand
- Tests: TestNoDisguiseUndoesAPersonsAct, TestTheNextCardInASlotGoesToItsOwnClient, TestAnOldCardDoesNotGoToTheNextClient, TestACorrectionWaitsIfTheCommandHasDroppedARecipient, TestARestartWithoutAPatternSendsNothingThatItKeptAtHome, TestWhatWasToStayAtHomeWaitsIfItComesBack, TestACancelHoldsForAnUploadThatAutosendHasResumed, TestACancelDuringACorrectionStopsIt, TestAHoldOfFormat1OutlastsTheUpgrade, TestNoStoryLosesOrLeaksACard
- State: mended, but for a card that is copied and changed, and a correction by hand that is not yet on record
- Cost: a consent for each late file of a card that a person has cancelled or corrected, and for a card whose recipients or patterns the command has lost

Models found it as testers and readers, in ten scripts. A rename, a move into a day's folder or one look in between undid an exclusion, a cut, a cancel or a revocation. Carol's card went to Bob as a correction of the last card in that slot.

**Cause.** Autosend guessed what a person had meant, from her patterns, and guessed in four ways which card it had. A guess could choose the recipients.

**Fix.** Rules 3 to 5 of [the five](../five-rules-for-cards.md), which also has what a new tester then found.
