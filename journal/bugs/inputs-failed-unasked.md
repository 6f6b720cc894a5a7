# A receive of a ruined delivery waited for a holder that it never asked
- Rows: C1
- Scripts: none
- Tests: TestALossIsReportedThoughItsHoldersWereSlowAtFirst, TestAWaitForTheRestOfARowSaysThatARelayIsAway
- State: mended
- Cost: in a download that stands still, a silent input of a rebuild is given up after 2 s, not at once

**Found** by the fault runs, seed 91018, on a machine that was starved for the first 5 s. It timed out with 75 where 4 was due. Small ruined packages among holders that are slow at first repeated it in 874 of 3,000 seeds of the download's rig.

**Cause.** After 10 s without progress every pulled piece counted as stuck, also one that a rebuild had asked for in that very step. The request was called off before its answer, so its holders never showed their damage, and the row kept its hope.
A row that could be rebuilt was exposed to the same.

**Fix.** A lot is late in a standstill only once it has been pulled for 2 s, or a holder has put it off. Without the second part, `TestAnOverloadAloneIsNoLoss` fetched a parity piece in vain.

The seed then timed out once more, and rightly: a relay had left, and another piece of the row might have moved there. But the error named no such relay, since it did that only for the blocked piece. Now it does for both.
