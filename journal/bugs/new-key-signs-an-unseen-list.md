# A new root key signed a list of gateways that nobody had seen
- Rows: new
- Scripts: new-key-signs-an-unseen-gateway
- Tests: TestANewRootKeySignsNoListThatItsFolderTookUnseen
- State: mended. A list that an earlier release had adopted counts as seen
- Cost: an empty file, `gateways.unseen`, in the operator's folder

A model that tested the fix in stale-list-of-gateways.md found it. After `network status` in the spare key's folder, the new key at once signed a gateway that the former key, perhaps a thief, had added.

The guard compared the list with what the folder had at the start of the same command. But any command that asks the network may adopt a list. The one place that stores the network now marks a changed list as unseen, until `network gateways` shows it.
Always showing a former key's list first would have needed no guess either, but would have made the usual change of key fail once.
