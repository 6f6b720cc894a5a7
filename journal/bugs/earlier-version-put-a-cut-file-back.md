# A plain receive of the earlier version put a cut file back
- Rows: none (found after bb3da490)
- Scripts: none
- Tests: TestAPlainReceiveOfTheEarlierVersionPutsNoCutFileBack
- State: mended
- Cost: none

A model found it as a tester. Version 2 only cut a frame. `receive` of version 1 into that folder exited 0 with no flag, and the frame was back, while the sender read that the house had version 2.

**Cause.** The later version looked like a part of the earlier one, so the rest was merged in. The check for going back ran only for the page.

**Fix.** The command makes that check too, if it would add a file that the later version has cut. It goes by the folder as well as by the home's notes, since those stay after a user has gone back with `--overwrite`.

The same tester saw that `receive --json` never had `changes.in_folder`. The command built a new value field by field, and now copies it.

A tester of the fix showed that a bucket lacked this check, and that of [the package's own folder](slips-taken-literally.md). It has both now, which TestABucketRefusesTheSlipsThatAFolderDoes shows. A prefix counts as the package's own only if all of another version's objects are there with their sizes.
