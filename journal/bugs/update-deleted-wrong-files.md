# An update deleted a file of the new version, or one that was put back
- Rows: A10 of the list at 9f0f77b
- Scripts: update-deletes-a-file-of-the-new-version, update-deletes-a-restored-file-unsaid, copy-keeps-a-cut-scene, used-copy-keeps-a-cut-scene, second-folder-keeps-a-cut-scene, killed-update-of-a-second-folder-keeps-a-cut-scene, undeletable-cut-file-stays-for-good, cut-file-stays-for-good-after-check, update-deletes-a-parts-file-unsaid
- Tests: TestAnUpdateDeletesOnlyTheSendersBytesThatItReplaces, TestANameThatOpensButIsNotListedIsFoundByItsFile, TestAFolderCanGoBackAVersionAndForwardAgain
- State: mended
- Cost: cut files take room until the user deletes them

Found by a model that tested updates. On a Shift-JIS share two wave dashes are one name, so the respelled file looked cut, and was deleted after the last check. And a scene that the user had put back was deleted by each later update, which said "0 removed".

The first came from guessing by Unicode's tables how a drive spells names. Now a name that opens and is not listed is matched with the listed file that has the same mode, size and times. Inode numbers would not do, since FUSE may give each spelling its own. Cut files are also moved aside first, and come back if an entry of the package went with them.

The second came from cutting by every earlier version. Cutting only by the latest one would be wrong for a copy that has missed a version. So the update looks for the latest version that the folder may have been, by the files that each version brought, and cuts from there on. Where a version only cut files, the notes of arrivals decide.

That fix broke going back a version and forward again, which the random play of versions found: the later arrival was still noted, so its cut frame looked put back. Receiving an older version now deletes such notes. Going back may also replace a later version's proved files, as it could before.

A second model found two more cut files that stayed. What a part had brought was taken for a sign of a whole update (TestWhatAPartBroughtDoesNotSaveACutFile). And an arrival was noted by a home that could prove no cut file (TestACutFileThatCouldNotBeProvedGoesAfterACheck).

After a version that only cuts, a copy that missed it has the very bytes of a folder in which the files were put back, and so it kept them. The bytes are not all the evidence, though. Putting a file back makes or moves it, or a folder above it, and that sets a change time which no program can set back. If all those times lie before the cutting version's handoff, the file has never left, and it goes. A time before the earlier version's handoff shows a wrong clock, and proves nothing. The time of the home's own note of arrival was considered instead, but a restore renews that.

This is used only on ext4, XFS, Btrfs and F2FS, whose change times baton trusts already. Elsewhere, and for a copy that was made after that handoff, nothing tells the two cases apart: a fresh copy of a folder with a restored file is the same in every respect. There the rule holds that such a file stays, and is named. late-copy-keeps-a-cut-scene shows that, as an expected failure.

Adding a file to the cut file's subfolder also spoiled the proof. We considered accepting a folder whose change time equals its modification time, but one that is moved back from a backup and then gets a file looks just the same. A move sets the new parent's change time too, though. So a subfolder now passes if either time is old.

baton's own work, such as a part, can change both. So a receive notes in the home which cut files have never left, before it changes anything. It names them by number and birth time, which no later copy shares. The note counts until the folder's next whole update.

copy-keeps-a-cut-scene failed in about half of its runs. The sender dated its certificate by the roster's time, which has whole seconds, so the handoff seemed to precede the copy. It now uses its own clock if that agrees within the rounding.

The guesses at what was put back are gone. An update now [keeps what it takes away](../keeping-old-files.md).
