# The rerun of an update took nothing back when a move failed
- Rows: none; found after the list at 9f0f77b
- Scripts: failed-rerun-takes-nothing-back
- Tests: TestAStoppedUpdateIsTakenBackIfAMoveFails
- State: mended
- Cost: if the delivery has ended, a passing failure in the rerun leaves the earlier version for good

Found by a model that tested the fixes to updates. An update was killed, and in the rerun a move into a read-only folder failed. The folder stayed mixed.

Only the first run of a plan could undo it. The rerun now undoes it too, provided that no later step has begun and no file has changed meanwhile. Otherwise undoing would drop the plan of a folder that is still mixed.
