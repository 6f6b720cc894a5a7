# A drain said "safe to delete its folder" while the relay had a delivery's last lots
- Rows: A4
- Scripts: drain-at-a-rest-skips-its-checks, withdrawn-group-drains-to-itself, single-withdrawals-lose-a-delivery, old-drain-lets-a-working-relay-be-withdrawn
- Tests: TestADrainThatIsOrderedAsARestBeginsWaitsForMissingLots, TestAGroupIsNotWithdrawnUnwarnedAndDoesNotDrainToItself, TestNoSingleRelayIsWithdrawnBeforeItHasDrained, TestADrainedRelayIsWithdrawnHoweverManyAreAway, TestAnOldDrainThatTwoRecordNodesRememberDoesNotCount
- State: mended
- Cost: an outbound-only relay with lots now needs the record nodes to end a drain, as other relays did. A withdrawn relay with lots can't drain. Withdrawing any relay that has not drained needs `--undrained`, and so does any relay while the record nodes are not upgraded. One new call

Found by a model that tested drains, in two ways.

**As a rest began.** Handing on for a rest skips missing lots and the open port. It shared its "finished" flag and a linger of one second with the drain, so an order in that second took the rest's result for its own. A round now reads the order once, at its start, and only such a round can end a drain. A rest has no linger.

**After a withdrawal.** A withdrawn relay keeps its last roster. Relays that were withdrawn together copied lots among themselves, and counted those copies. A drain's count now holds only while the record nodes answer the relay, and the command fails if they refuse it. Asking only whether they refuse would not do: a relay that has just started has not been refused yet.

`withdraw` had stranded those lots without a word. It now refuses to withdraw two or more volunteers who have not drained. We wanted to refuse only when a lot would really be stranded, but the operator's key may ask neither who holds a lot nor how many copies senders want. A withdrawal must stay possible against dishonest volunteers, hence the flag. The first version let the withdrawal pass if the roster showed no data. The script withdrew a moment after its send, before any relay had reported, and passed that check, so it is gone.

That guard let one volunteer pass, as one of the k-1 holders that a delivery can lose. Five single withdrawals in a row then lost a delivery.

A model that tested the fix lost deliveries in two more ways. Our hint advised withdrawing one volunteer at a time whenever the status showed no repair, but the status lags by minutes. That advice is gone. And the check looked only at the roster, so a group whose relays were off passed for drained. It now counts the relays that are away, and all of the group's where the record nodes' list of those may be cut (TestAGroupThatIsAwayIsNotTakenForDrained).

**The rule now has no exception:** no relay is withdrawn before it has drained, unless the operator says `--undrained`. Allowing one withdrawal in each period was weighed. It would guess how long repair takes, and one relay has the only copy of a send with `--copies 1`, or of a lot whose other holders are away.

The list of absences has only 16 entries, so in a large network every drained relay would have been refused, and operators would have learned to give the flag always. The roster and that list were also read at two moments, between which a relay could return.
Our first mend had the nodes answer from their view and their departures. It still took "not heard of" for "drained", and a tester withdrew an absent group after the record nodes had been replaced. Nodes now remember who has said that it has drained, and everyone else counts as undrained. So a relay that drained before the upgrade, or under other record nodes, needs the flag too.
A tester then had one node miss a drain, and restored another, and the relay was refused for good. A starting node now takes the list from its peers (record-nodes-forget-a-drain, TestRecordNodesLearnOfADrainThatTheyHaveMissed).

**That mend weakened the guard.** It believed any two of five nodes that named a drain, since one of them must be honest. But an honest node can be out of date. A model that tested it put a drained relay back to work while one node was off, and restored another from a snapshot. `withdraw` then ended the relay with a delivery's only copy.
A drain again counts only if no more of a quorum's answers lack it than nodes may be faulty, and starting nodes learn by the same rule. The cost is that a drain which two of five nodes missed at once may need `--undrained`.
