# A repeated `add` printed a link that had already lapsed
- Rows: new
- Scripts: repeated-add-gives-a-lapsed-link
- Tests: TestARepeatedAddGivesItsLinkItsWholeTime
- State: mended
- Cost: each failed `add` of a link that lapses counts toward the delivery's 2,000 namings, on the nodes that voted for it

Found by a model that cut an `add --to-link --link-expires 20s` off at each of its round trips, and ran it again 21 s later. The second run exited 0, and its link gave exit 3.

A home keeps the statements of an edit that failed, and a rerun offers the same ones, so that reruns don't use up a delivery's limits. But a naming has a date, and a link's time runs from it. The same old date showed as `added` and `revoked_at`, and started `overdue` early.

A rerun now signs anew unless a node of its quorum has voted for the kept statements, since only a vote uses up a limit. A link that lapses is always named anew, with a number that outranks the first naming. A send still repeats its namings, because their time runs from the handoff.

The tester's idea was to sign anew after a minute. That leaves a link of 20 s as dead as before, so there is no such limit.

What remains: a plain naming or a revocation that some node has voted for keeps the date of its first run.
