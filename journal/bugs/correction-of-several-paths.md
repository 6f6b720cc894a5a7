# A correction of several paths failed with "0 recipients were named"
- Rows: C1
- Scripts: correction-of-several-paths-fails
- Tests: TestACorrectionOfSeveralPathsGoesToTheEarlierRecipients
- State: mended
- Cost: none

A model that tested the page found it. A correction with `--name` that named no recipients exited 2, and the page had no way round it.

`normalize` checked the recipients, excused the error for a send that inherits them, and left that error in its named result.
With one path, `filepath.Abs` overwrote it. With several, nothing did, and the paths were not even made absolute.
Every earlier test of corrections sent one path.

The recipients are now checked only if the send does not inherit them, so there is no error to excuse.
