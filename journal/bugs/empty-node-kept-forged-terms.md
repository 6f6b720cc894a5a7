# An empty record node kept a former key's forged terms for a member
- Rows: K8
- Scripts: none
- Tests: TestAnEmptyNodeThatHearsALiarFirstDropsItsForgedTerms
- State: mended
- Cost: A node that catches up fetches each member of a former key once from every peer.

**Found by** the model that built the rule, which [left it](../valid-now.md#what-is-left).

**How it showed.** With real nodes in one process: a liar with a replaced root key showed an empty node a user as a relay. That node kept those terms. With the liar, that is two nodes of five that refuse the member.

**Cause.** The votes for a member don't cover its terms, and a former key's terms never replace others. So the first that a node heard stayed.

**Fix.** A node asks all peers about each member of a former key that it has from a merge, and takes the terms that more than half of all nodes show.

**Wrong guesses.** Counting the peers during ordinary merges does nothing: the digest of a root key's member leaves out the terms, so no merge fetches the true ones. And f+1 peers are too few, since the liar and its first victim would convert the rest.

The members to ask about are kept in memory, so a node that is restarted within seconds of catching up keeps what it heard. That a withdrawn invite key's withdrawal takes a second peer's word is the rule at work, and ends with the next merge.
