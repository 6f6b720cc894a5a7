# Under a limit no row was whole for a builder
- Rows: T1
- Scripts: none
- Tests: TestRowsArePutInOrder
- State: mended
- Cost: none without a limit, where the order is as it was

**Found** by CI: `TestRelaysBuildTheParity` and `TestLyingBuilders/spoil` failed on busy cores, since the sender put all the parity itself.

**Cause.** A flow turns to its peer's most urgent lot, and a lot with a begun piece came first. A put is bound to one holder, so for the lot's other holders the next piece was a later row, which they began.
Under `--limit` a piece is longer than a window, so the lot stayed "begun" until it had no rows left. The send ran column by column, and row 1 ended with the whole send. The cause was found in [the work that failed CI](../refused-work.md).

**Fix.** Under a limit, lots are compared by the piece that this peer would take, and no flow skips a piece that would enter better elsewhere.
In the scheduler's rig 190 of 350 pieces had ended over a row behind another; now at most five may. With nine networks on three busy cores, 1 of 48 tests and subtests failed before and none of 48 after, which alone proves little.

**What failed.** I first took the change for all transfers, as that work had it. Four variants each tipped one to three goals of `TestScenariosMeetTheirGoals`, always `send-busy-machine` (it misses on 1 of 60 seeds without any change, and on 3 with).
I changed no seed or goal, and kept the rule to the case that is broken. `full-uplinks` misses its goal on 6 of 10 seeds at commit da7122e, so its one seed passes by luck.
Two variants also broke a promise in the model (`send-scattered` and `send-half-unsigned`, seed 1). Those are leads on the roll call, not on the order.

The order [later became the rule for all transfers](../crowds.md#what-was-ported-first).
