# A hook's last event was false
- Rows: B12
- Scripts: none
- Tests: TestAWaitThatStartsAgainTellsOfAShortageOnlyAfterTenMinutes, TestAWatchTellsOfASecondRevocation, TestAWaitTellsDeliveredAgainAfterTheDeliveryWasReopened, TestAWaitTakesBackATeamsReceiptWhenItsSignerIsRevoked, TestARepeatedEventIsNotAHooksLastWord, TestOnePassingFailureDoesNotFailEveryLaterRun, TestATeamsSignatureIsToldAndTakenBack, TestWhatIsSoAgainIsToldAgain, TestTheLastEventOfADeliveryIsTrue
- State: mended
- Cost: after a repeat, a hook gets the events that undid it once more

A model that tested `watch`, hooks and JSON found these. An event's id named a state, so the second coming of that state was taken for told.

The outbox now keeps the order in which a delivery's events were posted. An event is told again, with `.again` and a count after its first id,
if something that undoes it has been told since. First ids are as they were, so an upgrade repeats nothing. Earlier versions' marks are ordered by their times.

- A watch read the title from the network after the receipt. For one who was revoked just then that failed, and passed for the delivery's end.
  It now takes the home's copy, and `ended` names a package that has its final name.
- A wait that was started again knew no earlier verdict, so it told `short` at once. It starts from the one that was told last.

An event on which a command had failed was repeated after later ones that undid it, and so had the last word; the model that mended the above saw that.
Those later ones are now kept, and follow it again once it is taken. To repeat all later events would have copied terabytes again for nothing.

A model that tested these fixes found two faults in them. `received` followed a repeat of `arrived`, which it does not undo, and a hook that had moved the package failed on it for ever.
Each event now names what it undoes, and a failure on an event that was taken before ends its repeat. And `ended` took any file in the delivery's folder for the package; it now goes by the package's name.

Teams had two more faults. When a team's signer was revoked and the others were not, its last event stayed `signed`; a model that tested hooks found that. That signer now gets a `revoked`.
And a second member's signature counted as a new house's, so `delivered` was told again.
