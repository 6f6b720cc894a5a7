# A liar could date a link, and an expiry went back and forth
- Rows: none
- Scripts: none
- Tests: TestNoLaterReadShowsALaterExpiry, TestALiarDoesNotDateAClaim, TestAClaimThatWasStoredWithNoStampKeepsItsReceiptsDate
- State: mended, for links that are signed for from now on
- Cost: a new term ends up to a second later. Each node signs one more stamp for a link. Commit 2609d00 can't read a record in which a link's owner has signed

**The link** was a lead of a model that read the code, and repeated on real nodes with one stamp forged. A node stamps a claim only if it had the owner's receipt before, and the time was the (f+1)th earliest of f+1 stamps or more.
With one node that had learned the two in the wrong order, that was the liar's time, a year ahead.

Nodes that hold f+1 stamps on a claim now add their own when a reader asks, so the time lies between honest ones. Stamping every claim was not taken: old claims would be dated today. Old proofs verify as they are.
A liar that held its stamp back could then still move such a line once, from the receipt's time to that of the next read, and the test showed that once it read before the lie.
A node that has stamped the receipt and not the claim had the claim first. It now gives that the receipt's date. Nodes that have joined since can't know this, and give the present time. So once most are replaced, the liar's old stamp still moves the line once.
The test of that case first showed the liar's own time again: a reader gave no node a retired key's stamps, so none knew that its own was due. It now does for a claim that has no date yet.

**Tried, undone, and then kept.** New nodes see two stamps on the claim, an early one and a late one. If the late one lies they must keep the early time, and if the early one lies, about a link that was truly claimed later, they must not.
So the old nodes have to say it while they know. In a trial each stamped a signer's claims together with its receipt, and the open test's time then stayed put.
But commit 2609d00 can't read a record with a stamp on a claim. It would then fail on every link that was used, where it now fails only on one used after signing: `old-program-cannot-read-a-second-link` showed its bug also with `CONTROL=1`.
That seemed worse than a time that moves once. After b613c1b the project stopped keeping code for [old programs](../old-programs.md), and the fix was made again. The test of replaced nodes, which had pinned the moving time, now wants a steady one.

Not taken: a node that has the claim, and learns a receipt that is already dated, could give the claim that date. But a node that was cut off may learn an old receipt after a new claim, and with one liar it would then backdate the link.
Claims that earlier releases stored have no stamps, and keep the earlier rule and its gap.

**The expiry** was found by a model that tested the record. A read keeps only a time's second steady, and `expires` showed its milliseconds. It is now rounded up like the others, and the nodes wait for that second.
