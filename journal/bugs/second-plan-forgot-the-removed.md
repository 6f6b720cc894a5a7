# A second plan left out what the first had removed
- Rows: none; found after the list at 9f0f77b
- Scripts: second-plan-forgets-the-removed
- Tests: TestASecondPlanListsWhatTheFirstRemoved
- State: mended
- Cost: none

Found by a model that tested the fixes to updates. An update was killed, Bob edited a file, and he then gave it up with `--replace`. A cut scene was deleted, and no run listed it.

The list of changes comes from the last plan, and the second plan replaced the first. A new plan now takes over those cuts of the earlier one whose files are still gone.
