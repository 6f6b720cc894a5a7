# A send cancelled its own finished upload after short votes
- Rows: A16
- Scripts: none
- Tests: TestASendAvoidsRelaysThatARecordNodeHasDropped, TestAHolderThatARecordNodeDoesNotCountIsReplaced, TestATrialVoteUsesUpNoLimit
- State: mended
- Cost: three optional fields on the wire, so record nodes upgrade first; one more round trip for the certificate of a resumed send

A model that tested the record found it. With one record node down and one relay cut off from another, the send signed a certificate every second, used up the delivery's 64, took the refusal for a split vote, and cancelled.

There were three causes. The node did not say which holder it could not count: now it does, and after two such votes the sender replaces that holder, if others can pass its lots on.
Each try was charged by the nodes that agreed: now a try that may fail is first put as a trial, which stores nothing.
And any refusal led to the cancel, even of a delivery that was handed off: now only one that says that a node has voted to release does, and only before the handoff.
