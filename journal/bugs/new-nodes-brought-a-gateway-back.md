# New record nodes brought back a removed gateway
- Rows: none (a find after the list at bb3da490)
- Scripts: none
- Tests: TestANodeMergesTheGatewaysBeforeItAnswers
- State: mended
- Cost: one more call in each merge of a node that has not caught up

A model that tested the operator's tools removed the only gateway while a draft for five new record nodes waited. After the change the new nodes listed it, and it served again.

**Cause.** Nodes never merged the lists of gateways. A new node had the draft's, and only the operator's command and running gateways spread later ones, to the present nodes alone.

**Fix.** Until it has caught up, a node takes the lists from each peer that it merges from. That also covers a node that was away, or is restored from a backup. As everywhere, it takes only a list that the present root key has signed.
