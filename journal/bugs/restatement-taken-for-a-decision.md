# What a deputy's removal restated passed for a new decision
- Rows: new; caused by a fix
- Scripts: removal-makes-a-deputys-pick-the-senders, removal-pardons-a-revoked-person, removal-keeps-a-longer-term-from-a-correction, removal-bars-whom-the-sender-let-back, removal-keeps-a-member-out-of-her-team. Open: overruled-late-add-bars-the-newcomer, removal-restarts-the-keep-period, removal-logs-an-expire-that-nobody-ran, old-team-of-one-comes-back-without-its-member, old-program-takes-a-restatement-for-a-revoke
- Tests: TestARemovalDecidesNothingAnew, TestAReleaseAcceptsTheMarksOfRestatementsAndWholeTeams
- State: partly: the leaks and the loss are mended, and smaller wrong answers remain
- Cost: each restatement takes one more of a delivery's 4,000 revocations

A model that tested the record found it. A deputy's edit got three votes and failed, and she was removed later. The next version then went to her pick, or to a revoked person, or left out someone whom the sender had let back. A correction kept an hour in place of thirty days. A member stayed out of her team as "revoked alone".

The removal [outranks such an edit](removal-revives-a-failed-edit.md) by signing what is in effect once more. That looked like the sender's own `add`, `revoke` or `expire`.

The sender now marks each restatement, in the same proposal. A marked statement counts as before for access and for deletion, but decides nothing: the record gives the rules for versions and teams the naming, the revocation and the amendments from before it. That holds too if her overruled edit gets onto the record late. None of those rules had to change.

The mark is a revocation of an id that is made from the restatement's hash. Record nodes of 9f0f77b vote for it, and its programs skip it. So a sender who goes back to that program has its rules, which can still call such a member revoked alone.

What failed, on paper:
- Record nodes of 9f0f77b refuse a new field, even an optional one, so the removal would fail there.
- A restatement can't be known by repeating an earlier statement. An `expire` to the value that a correction already has is a real decision, and looks the same.
- A mark with the restatement's own number would count as one more person in a revocation for 9f0f77b.

If her overruled `add` of a newcomer gets onto the record late, that person shows as revoked, and stays out of later versions like anyone who is. `log` still shows a restated term as a change, and `terms_by` as the sender's.
