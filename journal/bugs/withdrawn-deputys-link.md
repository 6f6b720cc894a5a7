# Withdrawing a deputy deleted the sender's delivery
- Rows: A7
- Scripts: withdrawn-deputys-link-expires-the-delivery
- Tests: TestADeliveryWaitsForTheLinkOfAWithdrawnDeputy
- State: mended
- Cost: such a delivery stays on the sender's quota until the link is revoked or the delivery expires

A model that tested the operator's tools found it. A deputy added a link and later left. `status` showed the link as waiting, and three days later the data was deleted.

One function answered two questions: whether anyone may fetch for a line, and whether the delivery may stop waiting for it. An unused link of a withdrawn deputy is void, but its house is still owed the files, and the sender can make a new link.

`Record.Excusable` now answers the second question, and goes by the signer, or for an unused link by the sender. `status` and the page mark the link as void. A node recomputes whom it excuses when it starts, so an upgrade also stops a countdown that is running.
The script would have accepted the mark alone. That would still have deleted the data of a sender who is away. The release model passes unchanged.
