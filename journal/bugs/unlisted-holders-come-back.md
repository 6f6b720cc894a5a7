# A send took back the holders that it had just replaced
- Rows: A16
- Scripts: none
- Tests: TestASendAvoidsRelaysThatARecordNodeHasDropped, TestHoldersThatDifferentRecordNodesMissDoNotTakeEachOthersPlace
- State: mended
- Cost: none

A model that tested the record found it. Three of five relays each could not call one record node, a different one each. Two of four sends had not ended after 200 s, though any one of the three would have done beside the other two.

The [earlier fix](short-votes-cancel-the-upload.md) replaced a holder that a record node does not list, and let it rest like one that had refused a lot. After a short vote that rest is a second, so it took the lots of the next one to be replaced, and they went round.

Such a relay now gets no lots while others can take them. If none can, one comes back each second, drawn at random, since a quorum can do without only some of the nodes that miss one.

Keeping track of which node misses which relay was not taken. A vote ends at the first refusal too many, so the sender never has the whole picture. The draw may need several votes where most relays are missed by some node.
