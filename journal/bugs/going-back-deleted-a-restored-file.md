# Going back deleted a file that the user had put back
- Rows: none; found after the list at 9f0f77b
- Scripts: going-back-deletes-a-restored-file, part-of-a-later-version-deletes-a-restored-file, part-of-this-version-deletes-a-restored-file (open), moved-folder-loses-a-restored-file (open)
- Tests: TestGoingBackKeepsACutFileOnlyIfTheFolderHasHadTheLaterVersion
- State: partly: a folder that was updated at another path can still lose a restored file
- Cost: a folder that can't be told from a later version may keep a cut file, which is named

Found by a model that tested the fixes to updates. Version 2 cut a scene. Bob updated his folder from version 1 to 3, put the scene back, and went back to version 2. That deleted the scene.

`findBase` looked for the folder's last version only among this one and the earlier ones, so it took the folder for version 1. It now looks at the later ones too. An arrival of a later version also counts for this one, since a part may have replaced all that the later version brought.

A model that tested it updated the folder at another path, moved it back, restored the cut file and took a part with `--only`. The next update deleted that file. Once a part may have brought a version's files, `predates` goes by the notes for that path, which know nothing of the other one.
The fix had extended this to parts of later versions, and no longer does. For a part of the version itself, commit 9f0f77b does the same, and no fix was tried. The thing to try is to go by the files that the part did not include.

Receiving the same version again into a folder that has been moved deletes the file too, as in 9f0f77b. No arrival is noted for the new path. No fix was tried.
