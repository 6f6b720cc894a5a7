# A lot that was healed twice was ordered again for ever
- Rows: K11 (needless mends)
- Scripts: none
- Tests: TestAHolderThatHasHealedALotTwiceCountsAgain
- State: partly: the needless mends of the full-size model were not measured again
- Cost: none

A model that tested custody saw the orders, and a test of the keepers repeats them: 78 in two hours, for one lot that had all its copies.

A holder that withdrew a lot twice never counted for it again, so that no liar could put repair off by flickering. But menders count that copy, and so drop each order as needless.
It now counts again once it has proved the lot and kept it for an hour. A third withdrawal ends that at once.
