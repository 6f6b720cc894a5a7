# A watch with another folder never told what became of a delivery
- Rows: new
- Scripts: none
- Tests: TestAWatchAccountsForEveryDelivery, TestTheLastEventOfADeliveryIsTrue
- State: mended
- Cost: such a delivery is fetched again. A folder's first look reads the ledgers of the same hooks' other folders

A model that tested the hooks found it. A watch was stopped between its receipt and `received`, and started with another `--out`. The hook had heard only `arrived`, and never got the files.

**Cause.** The first look put all that was signed for or over into the past, unless this folder's own outbox had told of it.

**Fix.** It leaves out each delivery of which the same hooks have heard `arrived` in another folder, and nowhere `received` or `ended`. The watch fetches that again, or tells that it has ended.
It does not point to the old folder, which may be gone or on a full disk. Outboxes of commit da7122e name no owner, and so don't count.
