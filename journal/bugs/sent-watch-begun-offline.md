# A sender's watch that began offline hid an expiry
- Rows: new
- Scripts: sent-watch-begun-offline-hides-an-expiry
- Tests: TestASendersWatchThatBeginsOfflineTellsWhatHappensLater
- State: mended. A cancel has no date, so that of an older delivery before the first look still gives no event
- Cost: none

A model that tested the fix in watch-begun-offline.md found it. That fix had overlooked `watch --sent`, which also took its first successful look for its first start.

It now skips only what had ended before that start. Receipts from that time were hidden in the same way, and are told too.
