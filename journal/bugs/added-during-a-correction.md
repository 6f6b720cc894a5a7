# Someone who was added during a correction was left out of it unsaid
- Rows: C4
- Scripts: added-during-a-correction-is-left-out
- Tests: TestEditsOfAVersionSpeakOfACorrectionThatIsUnderWay
- State: mended
- Cost: none beside [the list that `add` now reads](revocation-misses-a-correction.md)

A model that tested the page found it. Recipients are inherited once, when the send begins, and neither command looked at the other.

`add` now names each later live version that is not for the newcomer, with the command that adds them. The send says the same at its end, which covers an `add` that came too early to see it.
Carrying the addition over was rejected: it would hand out the key of a delivery that the user has not named.
