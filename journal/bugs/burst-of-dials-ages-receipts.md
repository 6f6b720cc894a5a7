# A burst of dials was taken for a router, and receipts a minute old counted
- Rows: K3
- Scripts: none
- Tests: TestABurstOfDialsMakesNoReceiptCountLonger, TestTheRollCallsDialsCallNoSoundRelayDown, TestReceiptsThatOutlastTheHoldersTurnsDoNotOutlastASleep
- State: mended
- Cost: where holders take turns, a roll call is made again after 10 s of sleep or of waiting for the record nodes

A model that changed the order of puts saw the seeded checker fail. `batonlab seeded send-scattered` broke the first promise in 2 of 12 seeds: the sender was told to go on receipts of up to 58 s. It was not shown on real processes.

The roll call dials 400 holders at once, and the burst loses packets. Most were silent for 3 s while only 16 connections stood, so the sender took its router to allow that few, and let two holders take turns.
Receipts may be older where holders take turns, which is right only if they must.

A router is now believed only if at least half as many connections stand as did within the last 10 s. No seed of 40 breaks the promise.

The burst itself still had up to 214 of 1,000 sound relays called down, and their lots copied again, in 3 of 12 seeds. The roll call now dials 128 at a time, and none of the 12 has over 20.

## Where holders must take turns

There the longer life was granted outright, so it also covered a sender's sleep, or its wait for the record nodes. In a test of the upload's machine, a sender slept for 11 s and then ended at once on the receipts from before.
A receipt now outlives 10 s only while the roll call goes on with no lull of that length.

The pass itself can't be shorter. A link that reaches two holders at a time hears the first long before the last, whatever it asks. A holder that dies meanwhile is one of the k-1, like one that dies in the ordinary 10 s.
