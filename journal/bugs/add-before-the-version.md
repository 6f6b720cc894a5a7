# Someone who was added as a correction began could never receive it
- Rows: A14
- Scripts: early-added-recipient-cannot-get-a-correction, early-add-passes-the-changes-only-guard
- Tests: TestNothingIsAssumedOfASendThatHasOnlyMadeItsOffer
- State: mended for additions from now on
- Cost: `add` waits up to a minute for a send that has put only its offer on record, and then exits 1

A model that tested the release found it on a slow line. `add` and `send` exited 0, and no relay gave the newcomer the borrowed data. With `--changes-only`, `add` took someone who had no earlier copy.

The vote on a version statement puts the offer on record one round before the version. In between, `add` took the correction for a first version, so it signed no ticket for the lender and skipped its guard.

`add` now waits until the record has a version, a recipient or a seal. It can't tell a first version from a later one before that, so it waits for both kinds.
Putting the offer and the version on record in one step would have been cleaner, but needs new record nodes.
Someone whom an earlier release added in that moment is named again, with the ticket, by another `add`.
