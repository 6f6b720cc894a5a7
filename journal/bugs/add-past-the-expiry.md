# `add` exited 0 past the expiry
- Rows: none (a lead)
- Scripts: none
- Tests: TestNobodyIsAddedPastTheExpiry, TestNothingIsPromisedOfAnExpiredDeliveryThatADownloadKeeps
- State: mended
- Cost: `add` to a delivery that expires asks the record nodes for the time. In the overtime it needs `expire` first, also to undo a revocation

A model gave the lead, and it repeated at once. Bob's download held off the release, `add --to carol` exited 0, and the data went when Bob ended.

**Cause.** `add` took a delivery for live until its release was on record, as [a rerun](rerun-safe-in-overtime.md) once did.

**Fix.** It makes the rerun's check, and its hint names `expire`. An `add` that names nobody new, as one that shows a link again, still works.
Format 1 is left as it was: its expiry is known only by the sender's clock, which may be wrong.

**Not taken.** Lengthening the term unasked would keep data that the sender wanted deleted.
