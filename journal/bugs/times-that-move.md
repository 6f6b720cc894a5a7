# A liar could date a link, and an expiry went back and forth
- Rows: none
- Scripts: expiry-moves-later, liar-moves-a-links-time
- Tests: TestALiarDoesNotDateAClaim. What is open: TestALiarStillMovesAClaimOnceTheNodesAreReplaced
- State: partly: after most record nodes are replaced, a liar can move a link's time once, if its claim and its receipt raced
- Cost: a new term ends up to a second later. A read takes one more round trip if one node alone has stamped a claim

**The link** was a lead of a model that read the code, and repeated on real nodes with one stamp forged. A node stamps a claim only if it had the owner's receipt before, and the time was the (f+1)th earliest of f+1 stamps or more.
With one node that had learned the two in the wrong order, that was the liar's time, a year ahead.

Nodes that hold f+1 stamps on a claim now add their own when a reader asks, so the time lies between honest ones. Stamping every claim was not taken: old claims would be dated today. Old proofs verify as they are.
A liar that held its stamp back could then still move such a line once, from the receipt's time to that of the next read, and the test showed that once it read before the lie.
A node that has stamped the receipt and not the claim had the claim first. It now gives that the receipt's date. Nodes that have joined since can't know this, and give the present time. So once most are replaced, the liar's old stamp still moves the line once.
The test of that case first showed the liar's own time again: a reader gave no node a retired key's stamps, so none knew that its own was due. It now does for a claim that has no date yet.

**Tried and undone.** New nodes see two stamps on the claim, an early one and a late one. If the late one lies they must keep the early time, and if the early one lies, about a link that was truly claimed later, they must not.
So the old nodes have to say it while they know. In a trial each stamped a signer's claims together with its receipt, and the open test's time then stayed put.
But commit 2609d00 can't read a record with a stamp on a claim. It would then fail on every link that was used, where it now fails only on one used after signing: `old-program-cannot-read-a-second-link` showed its bug also with `CONTROL=1`.
That is worse than a time that moves once, and takes a liar, a race and the replacement of most nodes. The fix can be made once that release need no longer be served.

**The expiry** was found by a model that tested the record. A read keeps only a time's second steady, and `expires` showed its milliseconds. It is now rounded up like the others, and the nodes wait for that second.
