# One node's lone expiry left a lender with no node to spare
- Rows: D8 of the list at 9f0f77b
- Scripts: lone-expiry-blocks-a-lenders-edits
- Tests: TestNoRecordNodeSignsALendersExpiryAlone
- State: mended; an expiry that a node of 9f0f77b signed alone stays on record
- Cost: a new call between record nodes, about 35 of them for each expiry among five nodes. While too few nodes are upgraded, a lender's expiry may be late

Found by a model that followed up leads. Restarts had made the nodes' clocks differ, one node signed a lender's expiry, and the sender then renewed the delivery. That node never voted for an edit again, so `add` failed whenever any other node was down.

A release needs a quorum's pre-votes, and an expiry needed none. Now a node that finds it due asks the others. If a quorum agrees it tells all to sign, and each first asks a quorum itself.

We did not reuse the signed pre-votes of a release, since a new epoch takes such a certificate as a sign that the data may be gone. Nor is it enough that each node asks on its own timer: up to ten seconds would pass between the first signature and the last. A renewal can still fall within one round trip, as it can for a release.
