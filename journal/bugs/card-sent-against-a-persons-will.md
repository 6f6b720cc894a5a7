# `autosend` sent what a person had kept back
- Rows: B1 of the list at bb3da490
- Scripts: autosend-misses-what-another-run-has-sent, upgrade-lets-a-held-card-go, upgrade-calls-own-versions-by-hand, changed-copy-of-a-cancelled-card-is-sent (open), next-job-corrects-the-last (open)
- Tests: TestNoDisguiseUndoesAPersonsAct, TestTheNextCardInASlotGoesToItsOwnClient, TestAnOldCardDoesNotGoToTheNextClient, TestACorrectionWaitsIfTheCommandHasDroppedARecipient, TestARestartWithoutAPatternSendsNothingThatItKeptAtHome, TestWhatWasToStayAtHomeWaitsIfItComesBack, TestACancelHoldsForAnUploadThatAutosendHasResumed, TestACancelDuringACorrectionStopsIt, TestAHoldOfFormat1OutlastsTheUpgrade, TestNoStoryLosesOrLeaksACard, TestAutosendDoesNotOvertakeACorrectionThatIsStillScanning
- State: mended, but for a card that is copied and changed, and a next job that is mostly the last one's files
- Cost: a consent for each late file of a card that a person has cancelled or corrected, and for a card whose recipients or patterns the command has lost

Models found it as testers and readers, in ten scripts. A rename, a move into a day's folder or one look in between undid an exclusion, a cut, a cancel or a revocation. Carol's card went to Bob as a correction of the last card in that slot.

**Cause.** Autosend guessed what a person had meant, from her patterns, and guessed in four ways which card it had. A guess could choose the recipients.

**Fix.** Rules 3 to 5 of [the five](../five-rules-for-cards.md), which also has what a new tester then found.

**A correction by hand that is still scanning** is on no record. Each now holds a lock in the home that names the version which it replaces. Before its handoff, autosend waits until that lock is free or her version is on record. It looks at the lock first, so a send that ends in between shows in the record. A lock is a fact, and ends with its process.
