# `autosend` did not wait for a clip in an excluded folder
- Rows: A14 (K17) of the list at bb3da490
- Scripts: none
- Tests: TestACardWaitsForAClipInAnExcludedFolder
- State: mended, except on a drive that is mounted in the excluded folder
- Cost: without `--when`, each glance lists a card's excluded folders, and a file there that never rests keeps the card waiting

A model found it by reading. A copying program that stages its clips in an excluded folder left the card still, so half of it went, and a hook could wipe the rest.

**Cause.** A glance watched excluded files, but entered no excluded folder, since that may be a share which does not answer.

**Fix.** One rule for both: each excluded file counts, with its size, its time and its writer. The walk stays out of mount points, as the search for symlinks does.
