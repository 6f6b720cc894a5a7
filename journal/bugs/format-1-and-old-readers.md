# What version 1 signed lacks protections, and commit 2609d00 can't read one new record
- Rows: K10
- Scripts: format-1-shows-other-recipients, old-program-cannot-read-a-second-link
- Tests: its scripts
- State: open: the first lies in signed bytes, and the second in a program that is released
- Cost: none

Listed by a model that read the journal. Both repeat on the real programs, and nothing was changed.

**Format 1.** Version 1 signed one statement for all recipients, no stamps, no votes on a cancellation, and placed copies with no ranks. A recipient must check that statement to know that it is named, so it sees the others.
A node that demanded more of such a delivery would refuse true records and proofs, or count fewer copies than the sender was told are safe. Only the sender can sign anew, and that is a new send.
No node admits an offer of format 1 any more, so these deliveries only get fewer. The [manual](../../docs/record.md#deliveries-of-format-1) lists what they lack.

**Commit 2609d00** refuses a stamp on a link's claim, which exists only if someone used a link after signing. Its `status` of that delivery exits 75, and gives no wrong answer.
Without the stamp the link is dated before it was used. Nodes could leave it out for that program alone, if its requests told it from da7122e's; that was not tried. Upgrading the program ends it.
