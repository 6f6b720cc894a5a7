# What a deputy's removal restated passed for a new decision
- Rows: new; caused by a fix
- Scripts: none
- Tests: TestSearchOfRemovals, TestARemovalNamesHerBegunEditsAndWritesNone. For the stored marks: TestARestatementDecidesNothingAnew, TestARestatementRestartsNoKeepPeriod, TestARestatedTermShowsOnlyIfItUndoesSomething, TestAnOverruledNewcomerChangesNoBarUntilRevoked, TestAnOverruledNamingBarsNobody
- State: mended
- Cost: one more command after a deputy's edit has failed halfway

A model that tested the record found it. A deputy's edit got three votes and failed, and she was removed later. The next version then went to her pick, or to a revoked person, or left out someone whom the sender had let back. A correction kept an hour in place of thirty days. A member stayed out of her team as "revoked alone".

The removal [outranks such an edit](removal-revives-a-failed-edit.md) by signing what is in effect once more. That looked like the sender's own `add`, `revoke` or `expire`.

The sender now marks each restatement, in the same proposal. A marked statement counts as before for access and for the terms, but decides nothing: the record gives the rules for versions and teams the naming, the revocation and the amendments from before it. That holds too if her overruled edit gets onto the record late. None of those rules had to change.

The mark is a revocation of an id that is made from the restatement's hash. Record nodes of 9f0f77b vote for it, and its programs skip it.

What failed, on paper:
- Record nodes of 9f0f77b refuse a new field, even an optional one, so the removal would fail there.
- A restatement can't be known by repeating an earlier statement. An `expire` to the value that a correction already has is a real decision, and looks the same.
- A mark with the restatement's own number would count as one more person in a revocation for 9f0f77b.

Four smaller wrong answers were mended later:
- **The keep period began anew.** A restated revocation now has no date, so no reader counts from it: neither a slice, which has no marks, nor 9f0f77b. A node leaves a running period alone for a mark, a restated naming or such a revocation. Changing only `status` would have hidden a real delay. Nodes of 9f0f77b still restart the period, which is late and never early. So does a restatement with a date, since someone may have been told that time.
- **The log showed a change of terms.** A second mark covers the amendments so far. While it fits, the restatement is left out. If her overruled change arrives, it no longer fits, and the log shows both. Hiding every restatement would leave her change as the log's last word.
- **A newcomer whose overruled `add` arrived late was barred.** Such a line now has no access, and bars nobody until someone revokes it. It had also lifted the bar on its team.
- **9f0f77b called a member revoked alone.** One person's restated revocation now comes with an id that is nobody's key.

A slice has no marks, so a recipient still sees a restated term as the sender's change. Readers of 9f0f77b refuse a slice with more statements (`checkSlice`).

[A removal now writes nothing in the sender's name](../removal-writes-nothing.md), so the rest of this page describes only what f6dab36 wrote. A recipient still sees a term that it restated as a change.
