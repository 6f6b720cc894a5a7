# An open file made a stopped update's rerun ignore its timeout
- Rows: none; found after the list at 9f0f77b
- Scripts: held-file-hangs-an-updates-rerun
- Tests: TestAStoppedUpdateNamesTheOpenFileThatItWaitsFor
- State: mended
- Cost: none

Found by a model that tested the Windows program under Wine. A player held a file that an update had to replace. The first run named it and kept its `--timeout`. The rerun said only "finishing an update", and waited for ten minutes.

The stored plan, itself a fix, was carried out with nobody to tell of a wait. Local work counts as progress for as long as the disk answers and no wait is named, so the timeout never ran. The rerun now names the file as the first run does.
