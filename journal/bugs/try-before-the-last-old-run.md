# A hook misses a try that came before its last run in the old folder
- Rows: new
- Scripts: try-before-the-last-old-run-is-not-told
- Tests: TestAMovedHookHearsOfATryInItsNewFolder, TestAHookHearsAllOfEachFolderThatItMovesTo
- State: mended
- Cost: a moved hook may hear old events of that folder

Found by a model that tested the fix in cb7755ae. A user tried a new folder without the hook, let the old watch run once more, and then moved the watch. The hook heard only of the old folder's copy. No fix was tried.

A moved hook now [gets all events of its new folder](../moved-hooks.md).
