# An update deleted a file of the new version, or one that was put back
- Rows: A10 of the list at 9f0f77b
- Scripts: update-deletes-a-file-of-the-new-version, update-deletes-a-restored-file-unsaid
- Tests: TestACutFileStaysOnlyIfTheUserMayHavePutItBack, TestANameThatOpensButIsNotListedIsFoundByItsFile, TestAFolderCanGoBackAVersionAndForwardAgain
- State: mended
- Cost: if a version only cuts files, a second drive at the same path keeps them, and names them

Found by a model that tested updates. On a Shift-JIS share two wave dashes are one name, so the respelled file looked cut, and was deleted after the last check. And a scene that the user had put back was deleted by each later update, which said "0 removed".

The first came from guessing by Unicode's tables how a drive spells names. Now a name that opens and is not listed is matched with the listed file that has the same mode, size and times. Inode numbers would not do, since FUSE may give each spelling its own. Cut files are also moved aside first, and come back if an entry of the package went with them.

The second came from cutting by every earlier version. Cutting only by the latest one would be wrong for a copy that has missed a version. So the update looks for the latest version that the folder may have been, by the files that each version brought, and cuts from there on. Where a version only cut files, the notes of arrivals decide.

That fix broke going back a version and forward again, which the random play of versions found: the later arrival was still noted, so its cut frame looked put back. Receiving an older version now deletes such notes. Going back may also replace a later version's proved files, as it could before.

A second model found two more cut files that stayed. What a part had brought was taken for a sign of a whole update (TestWhatAPartBroughtDoesNotSaveACutFile). And an arrival was noted by a home that could prove no cut file (TestACutFileThatCouldNotBeProvedGoesAfterACheck).
One case stays, and is shown by copy-keeps-a-cut-scene. After a version that only cuts, a copy that missed it has the very bytes of a folder in which the files were put back. They are kept, and named.
