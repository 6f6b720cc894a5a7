# A shortage put rebuilds off for ever
- Rows: A3 of the list at bb3da490
- Scripts: shortage-never-rebuilds-a-lot
- Tests: TestOnceFaultsStopEveryLotThatCanBeMadeIsMade
- State: mended
- Cost: rebuilds come sooner while room is short

A model found it. With room for 2.6 copies, a lot with no copy was never rebuilt, although it fitted.

**Cause.** Rebuilds wait while more lots than the parity lack a copy. A shortage keeps a third of the lots so for good.

**Fix.** They wait only for copies that are on their way, or that are afforded and have found a relay at the last search. The prototype counted two copies as enough in a shortage. That missed a stripe whose third copies find no volunteer, which the property test shows among 18.
