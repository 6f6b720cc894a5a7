# Going back deleted a file that the user had put back
- Rows: none; found after the list at 9f0f77b
- Scripts: going-back-deletes-a-restored-file, part-of-a-later-version-deletes-a-restored-file, part-of-this-version-deletes-a-restored-file, moved-folder-loses-a-restored-file
- Tests: TestAnUpdateMovesEveryCutFileAndDeletesNone, TestAColleaguesUpdateKeepsAFileThatWasPutBack
- State: mended
- Cost: cut files take room until the user deletes them

Found by a model that tested the fixes to updates. Version 2 cut a scene. Bob updated his folder from version 1 to 3, put the scene back, and went back to version 2. That deleted the scene.

`findBase` looked for the folder's last version only among this one and the earlier ones, so it took the folder for version 1. It now looks at the later ones too. An arrival of a later version also counts for this one, since a part may have replaced all that the later version brought.

A model that tested it updated the folder at another path, moved it back, restored the cut file and took a part with `--only`. The next update deleted that file. So did receiving the same version again into a folder that had been moved. Commit 9f0f77b does both. The notes of arrivals went by the path, and a path without a note was taken for a folder that had never had the version.

Now, once the home has made any folder some version, an update must show that this folder has never been that one. Its files can show that, where no other receive may have left them so. Otherwise the home must know this very folder as an older version. It knows folders by their origin, which a move keeps and a copy does not. Without origins it goes by the path, and a folder that has left its place may be any other. A receive notes what it found before it changes anything, so a part hides nothing.

Reading the code gave three more cases, which the change also covers. A file that a version added counted as missing when it had merely changed. Going back past the version that added a file forgot that an update had cut it. And an update whose receipt failed was not noted.

Considered and rejected:
- Dropping the notes. A version that only cuts would then leave its files in every second folder, except where change times are trusted.
- Birth times alone. Some copies keep them.

The cost falls on a copy that gets a version which only cuts, after another folder has got it. That is now judged as in late-copy-keeps-a-cut-scene.

By the code, two cases remain. A folder in which the user has undone all that a version brought counts as the one before. And an update that was killed, and finished from its plan after its delivery had ended, is not noted.

These guesses are gone. An update now [keeps what it takes away](../keeping-old-files.md).
