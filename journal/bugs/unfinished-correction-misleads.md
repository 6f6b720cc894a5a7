# An unfinished correction showed a wrong size, and a refused one stayed unmentioned
- Rows: C9 (K14, K15)
- Scripts: none
- Tests: TestNothingIsAssumedOfASendThatHasOnlyMadeItsOffer, TestACorrectionWithNobodyLeftNamesItsUpload
- State: mended
- Cost: every delivery's size is `unknown`, or 0 in JSON, until its version or a recipient is on record

A model's independent checker found both, and had been loosened to allow them.

A correction's offer has the size of its changes, and gets on record [before its version](add-before-the-version.md). In between, `status` and `sent` gave that as the package's size. They now give none.

A rerun exits 2 once the last recipient is revoked, and its upload stayed in `sent` with no word of how to end it. The error now names `baton cancel` with its id.
Cancelling it was rejected: a refused command should change nothing, and the manual lets the sender add someone else to such a delivery.
