# A change of record nodes was checked at the old addresses
- Rows: A23
- Scripts: wrong-addresses-are-rescued, full-record-node-counts-for-a-change
- Tests: its scripts, TestAChangeOfAddressesNeverJamsTheNetwork
- State: mended
- Cost: a change that gives nodes new addresses waits until a quorum answers at them; a node that can't write counts neither there nor with its approval

**Found** by a model that tested the operator's tools. Two mistyped addresses took effect and left no quorum, and the correction never did. A node that had really moved closed alone.

**Cause.** The nodes polled each other once for each id, at the present epoch's address, and a node counted itself present unchecked.

**Fix.** They poll both addresses. An approval or a closing counts from either, and presence only at the draft's. A node with a new address must reach itself there; if its router can't do that, it follows once more than f others have closed.
A new node copies from both addresses, and `network status` names a node that does not answer at its new one. `wrong-addresses-are-rescued` has commit da7122e break a network with three wrong addresses, and this build rescue it.

**A full disk** was a lead of a model that read the code, and repeated in two ways. A node that could not write counted as present, so one mistyped address left three working nodes. And it counted as the third approval: the other two closed, it could not, and nothing was written until its disk had room.
A node that reports trouble with its store now counts for neither, and `network status` names it. A new node now also tries its store again while it copies, or one failed write would have kept it out for good.
