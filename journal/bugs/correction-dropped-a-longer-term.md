# A correction dropped a longer term
- Rows: A13 of the list at 9f0f77b
- Scripts: restarted-correction-forgets-its-terms
- Tests: TestACorrectionInheritsTheLongerOfTheOriginalAndThePresentTerms, TestARestartKeepsTheTermsOfItsAttempt, TestAnEditOfTheReplacedVersionDoesNotRefuseARerun, TestASendAfterACancelKeepsNoTerms
- State: mended
- Cost: optional fields in the journal, and one synced write and one read for each restart

Found by models that tested corrections and the page. A version that had been extended to 30 days was replaced by one that lasted a day. And a send that gave up its loan began again without the `expire` that its upload had been given.

Both took their terms from a first request, and not from the record. A correction now takes the longer of the two periods. A restart takes the terms of the upload that it gives up, read once more after its cancel, since the source may be read for hours in between. Plain sends whose files changed had the same mistake, and so did uploads that the network dropped.

Inheriting present terms would by itself have caused a new bug: after an `expire` of the replaced version, the same command would ask for other terms than its upload has, and be refused. So a term is inherited once, and the journal notes which terms the user stated.

Keeping the terms of any cancelled upload looked simpler. But a cancel is the only way to take back a mistaken `widen`. So the journal notes that the send itself cancels, before it does.

People who were added to the abandoned upload are still only named, and not carried over.
