# A receive asked for room for data that was deleted
- Rows: T6
- Scripts: none
- Tests: TestStories/in_the_way_too_late, TestAFileThatIsCutShortAfterTheReleaseIsNamed
- State: mended
- Cost: none

**Found** by the search of who has what, seed 770227194. A team's member whose first receive had met a file in the way tried again after a teammate's receipt had released the data. It exited 5, and said to move the file or add `--overwrite`. Either then gave exit 3.

**Cause.** A home that has the file list looks at the destination even after the release, since the package may be there already. The release was checked only after that look had passed.

**Fix.** What is in the way of a released delivery's entries now gives the end's error, exit 3. An existing tree whose bytes differ is still named, with exit 5, since that tells the user of damage.

A model that tested the fix found that a received file which was cut short was no longer named. For one who has signed, the error now names such files too.
