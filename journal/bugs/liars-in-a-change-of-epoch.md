# Liars in a change of epoch can freeze deliveries, or hide a release
- Rows: K5
- Scripts: none
- Tests: TestModelFindsTheLimit, and the model in internal/core/epoch
- State: open: each case takes more than f faulty nodes, and the votes can't tell it from one that must end otherwise
- Cost: none

**Found by** the models that built the release votes and the epochs. Each case takes more faulty nodes than f, counting those that are down or on an old disk. None is mended, and here is why none can be by other rules for the same votes.

**A freeze.** Three closers of five answer, and one says that it voted to release. Either it lies, or it voted with the two that are gone and with a liar who now denies it. The new nodes see the same in both worlds.
In the second the relays may have deleted the data, so a promise would be false. Safety wins: the delivery takes no more promises, and keeps its data and terms. It takes a liar and two closers that give no state within 3 s of the third.

**A liar and an old disk.** Four closers answer, and one says that it voted. Either it lies, while the node that is being replaced is dead: the commonest change, with one liar. Or it voted with the dead node, a liar and a node that has forgotten.
Binding the new nodes would freeze every delivery in the first world, so the second can't be borne too.

**Seven nodes, two liars and an old disk.** Two quorums of five share three nodes, which may be just those. A quorum of six would bear it, and would stop the network when two nodes are down.

**Retired keys.** A forged release of an earlier epoch deletes nothing unless the new nodes inherited it. That takes a quorum of that epoch's keys, and the freeze above.

**Tried on paper.** Checking a claimed vote against the record rules out only deliveries that could never be due, which a freeze does not harm beyond `add`. Honest closers' clocks prove nothing, since any may be far behind.
Lifting a freeze when a slow closer answers later fails on the closers that stay: once they have taken over, they report what they inherited as their own.
What would tell the worlds apart is a roll call of the relays under the new epoch. That needs the epoch in their signed receipts, which older programs decode strictly.
