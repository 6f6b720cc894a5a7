# An excluded hard link stopped a correction
- Rows: none; caused by the fix in 309b958a
- Scripts: hard-link-stops-an-unchanged-correction
- Tests: TestAFileThatWasSentDoesNotCountAsLeftOut
- State: mended
- Cost: a send that leaves anything out examines each entry once more

Found by a model that tested [the fix for renamed folders](renamed-excluded-folder-was-sent.md). Version 1 sent `logo` and left out its hard link `logo.bak`. The correction exited 2, saying that `logo` had been left out.

Both names have one number and birth time. A send now notes none for a file that it also sends. A link that is made later is still refused.

Sparing every path that the earlier version had would cost no time, but it would send an excluded file that was moved over a sent one.
