# Rebuilds rested for a day
- Rows: A3 of the list at bb3da490
- Scripts: rebuilds-rest-for-a-day
- Tests: TestOnceFaultsStopEveryLotThatCanBeMadeIsMade, TestARebuildWaitsForAnInputThatIsBeingCopiedToItsRelay, TestRebuildsFromBadParityAreGivenUp
- State: mended
- Cost: three more orders before a lot with bad parity rests. A rebuild that waits for an input holds up its relay's other rebuilds

A model found it. Four of eight volunteers on slow lines left, six lots had no copy, and repair stopped with a backlog of 0.

**Cause.** A rebuild took a lot that its relay was copying for lost, and so failed in a stripe with no parity to spare. The keeper took any three failures for proof of bad parity.

**Fix.** The rebuild waits for that copy, and reads it from its own disk. Only the answer that the parity is bad counts toward the rest.

**The catch.** A builder finds bad parity after it has taken the order, and says so only if it is ordered again. The keeper never ordered a relay twice, so counting only answers would have had every relay read the stripe. After three failures the keeper now orders those relays again, which costs nothing if the parity is bad.

**Not taken.** A field in the probe's answer: a relay that holds nothing of a delivery gives no such answer, and released relays would never set it. A pause that doubles: it leaves a stripe with no parity waiting for an hour, or lets a false sender have a stripe read 24 times as often.

`TestRebuildsThatKeepFailingAreGivenUp` demanded the bug: relays dropped every order, and keepers had to stop. It now has relays that find bad parity, with the same bounds.
