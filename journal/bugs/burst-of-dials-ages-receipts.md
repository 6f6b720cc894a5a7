# A burst of dials was taken for a router, and receipts a minute old counted
- Rows: K3
- Scripts: none
- Tests: TestABurstOfDialsMakesNoReceiptCountLonger
- State: mended
- Cost: none

A model that changed the order of puts saw the seeded checker fail. `batonlab seeded send-scattered` broke the first promise in 2 of 12 seeds: the sender was told to go on receipts of up to 58 s. It was not shown on real processes.

The roll call dials 400 holders at once, and the burst loses packets. Most were silent for 3 s while only 16 connections stood, so the sender took its router to allow that few, and let two holders take turns.
Receipts may be older where holders take turns, which is right only if they must.

A router is now believed only if at least half as many connections stand as did within the last 10 s. No seed of 40 breaks the promise.
