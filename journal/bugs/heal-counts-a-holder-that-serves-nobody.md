# `heal` counted a holder that serves nobody
- Rows: A10 of the list at bb3da490
- Scripts: none
- Tests: TestHealReplacesAHolderThatServesNobody, TestReportsAloneWinALotOnlyOneMoreCopy
- State: mended
- Cost: a false report lets a healer give a lot that has one holder one more. A recipient's gift needs relays of this release

A model found it. Ten lots lay only on a relay that passes audits and serves no download. Bob had reported it, yet `heal` exited 0 twice and uploaded nothing.

**Cause.** `heal`, and the relay that takes a gift, went by audits alone.

**Fix.** Both use `custody.Served`. A reported holder does not do as a lot's only one. Among several that are all reported, one must serve a whole piece.

**Not taken.** The prototype ignored every reported holder, for the sender only. A recipient may report all relays, and `heal` would then upload the package again and again. For gifts it would let that recipient make 16 copies of every lot.

**Left.** Two liars that hold the same lots, and serve a healer but no recipient, still pass. So does one that nobody has reported yet.
