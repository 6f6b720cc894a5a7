# The operator's folders missed the gateways
- Rows: new
- Scripts: invite-keys-invites-name-no-gateway, withdraw-never-uses-a-gateway
- Tests: TestAFolderLearnsOfTheGatewaysBeforeItInvites, TestAnOperatorWithdrawsThroughAGateway
- State: mended
- Cost: `invite` takes one more round trip, or 3 s more if the nodes are silent

A model that tested the operator's tools found both. An invite key's invites named no gateway that was added after its folder was made. Behind a strict proxy, `withdraw` waited for ever.

The list of gateways is no part of an epoch, and a folder's refresh asked only for epochs. `invite` now asks for the list too. At first every refresh did, but then `change --new-key` adopted a possible thief's list unseen. We blamed a race for the failing test before we saw that.
The list of members was read with a node's kind of client, which knows no gateways. It is now read with a user's.
The first test passed without the fix, because a folder also asks the gateways that it already knows.
