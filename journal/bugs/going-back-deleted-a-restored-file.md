# Going back deleted a file that the user had put back
- Rows: none; found after the list at 9f0f77b
- Scripts: going-back-deletes-a-restored-file
- Tests: TestGoingBackKeepsACutFileOnlyIfTheFolderHasHadTheLaterVersion
- State: mended
- Cost: a folder that can't be told from a later version may keep a cut file, which is named

Found by a model that tested the fixes to updates. Version 2 cut a scene. Bob updated his folder from version 1 to 3, put the scene back, and went back to version 2. That deleted the scene.

`findBase` looked for the folder's last version only among this one and the earlier ones, so it took the folder for version 1. It now looks at the later ones too. An arrival of a later version also counts for this one, since a part may have replaced all that the later version brought.
