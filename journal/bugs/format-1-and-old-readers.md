# What version 1 signed lacks protections, and commit 2609d00 can't read one new record
- Rows: K10
- Tests: TestUpgradeFromFormat1
- State: stated limits: the first lies in signed bytes, and the second in a program that must be upgraded
- Cost: none

Listed by a model that read the journal. Both repeated on the real programs.

**Format 1.** Version 1 signed one statement for all recipients, no stamps, no votes on a cancellation, and placed copies with no ranks. A recipient must check that statement to know that it is named, so it sees the others.
A node that demanded more of such a delivery would refuse true records and proofs, or count fewer copies than the sender was told are safe. Only the sender can sign anew, and that is a new send.
No node admits an offer of format 1 any more, so these deliveries only get fewer. The [manual](../../docs/design/record.md#deliveries-of-format-1) lists what they lack, and `status` tells the sender to send again.

**Commit 2609d00** refuses a stamp on a link's claim, which every link whose owner has signed [now has](times-that-move.md). Its `status` of that delivery exits 75, and gives no wrong answer.
A node can't tell it to upgrade: the request for a list that brings it the first view is the same as a later program's. The changelog has the step.
