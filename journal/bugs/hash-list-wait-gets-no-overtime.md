# `receive --mhl` waited for holders with no hold on the release
- Rows: A11, A12
- Scripts: none
- Tests: TestAReceiveThatWaitsForItsHoldersKeepsTheData
- State: mended
- Cost: none

**Found** by a model that tested two features together. With the holders away, the data expired under a waiting `receive --mhl`, while a plain `receive` kept it.

**Cause.** To refuse a bad place for the list early, the command first fetched the file list as `show` does. That signs no progress, rightly, since looking is not receiving.

**Fix.** There is no such first fetch. The receive itself checks the list's place, where it checks the destination. At first that put `failed` on record for a list in the way, which a test caught.
