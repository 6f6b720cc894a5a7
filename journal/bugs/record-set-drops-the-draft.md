# `record set` deleted a new node's draft
- Rows: new
- Scripts: record-set-drops-the-draft
- Tests: TestASettingKeepsTheDraftOfANewRecordNode
- State: mended
- Cost: none

Found by a model that followed the manual: it copied the draft to a new node's `identity/network.json`, and then set `--program-url`. The node started as retired, and the change waited.

Saving any setting wrote the network's file again from what had been parsed, which lacks the draft. It now keeps a draft of the next epoch that the file has.
