# A change of record nodes was checked at the old addresses
- Rows: A23
- Scripts: wrong-addresses-cannot-be-undone, moved-node-jams-change, wrong-addresses-are-rescued
- Tests: its scripts
- State: mended
- Cost: a change that gives nodes new addresses waits until a quorum answers at them

**Found** by a model that tested the operator's tools. Two mistyped addresses took effect and left no quorum, and the correction never did. A node that had really moved closed alone.

**Cause.** The nodes polled each other once for each id, at the present epoch's address, and a node counted itself present unchecked.

**Fix.** They poll both addresses. An approval or a closing counts from either, and presence only at the draft's. A node with a new address must reach itself there; if its router can't do that, it follows once more than f others have closed.
A new node copies from both addresses, and `network status` names a node that does not answer at its new one. `wrong-addresses-are-rescued` has commit da7122e break a network with three wrong addresses, and this build rescue it.
