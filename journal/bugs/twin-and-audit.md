# A twin deleted partial lots, and a healed lot failed its audit
- Rows: leads
- Scripts: drain-not-saved
- Tests: TestARestingRelayDoesNotGiveWayToACopyOfItself, TestALotThatIsHealedDuringAnAuditPassesIt, TestMishapsWithARelaysFolderLoseNothing
- State: mended
- Cost: a relay removes left-over files only once it is listed

Suspected by a model that read the relay's code. Another repeated those with a script.

A copy of a relay's folder that shared an outside store removed the first relay's partial lots at its start, before it learned that it was the twin. Left-over files now stay until the roster lists this very start.
A lock in the store would have kept its disk from being unmounted.

A relay read an audit's proofs, and then signed its record. A lot that was healed in between was claimed and not proved, and the keeper distrusted the relay for an hour. The relay now proves once more.

`relay drain` did not pass on that its order could not be saved. It now warns of any trouble in the relay's status.

A model that tested the operator's steps showed that a relay with hours gave way to a copy that was started during its rest. Twins compared the starts of their shifts, and now compare those of their processes.
