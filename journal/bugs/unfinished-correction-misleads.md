# An unfinished correction showed a wrong size, and a refused one stayed unmentioned
- Rows: C9 (K14, K15)
- Scripts: none
- Tests: TestNothingIsAssumedOfASendThatHasOnlyMadeItsOffer, TestACorrectionWithNobodyLeftNamesItsUpload
- State: mended
- Cost: in another home of the sender, a delivery's size is `unknown` until its version or a recipient is on record

A model's independent checker found both, and had been loosened to allow them.

A correction's offer has the size of its changes, and gets on record [before its version](add-before-the-version.md). In between, `status` and `sent` gave that as the package's size. They now [take it from the send's journal](stopped-send-had-no-size.md).

A rerun exits 2 once the last recipient is revoked, and its upload stayed in `sent` with no word of how to end it. The error now names `baton cancel` with its id.
Cancelling it was rejected: a refused command should change nothing, and the manual lets the sender add someone else to such a delivery.
