# Old files and a symlink's target went out
- Rows: B2 of the list at bb3da490
- Scripts: old-files-lose-their-access-list
- Tests: TestNeitherASymlinkNorOldFilesAreACard, TestNoAccessListOpensOldFiles
- State: mended. Access lists other than Linux's POSIX ones are not seen
- Cost: where an access list is involved, only the recipient can enter the old files. A folder of old files must be renamed to be sent

Models found all three as testers. `autosend` followed a symlink at the top of its folder. It and `send` took `baton-old-files-*` along. And a group that an access list had shut out could read a cut file there.

**Cause.** A card's path was treated as one that a person had typed. The old files' name was in no list. And a folder's group bits are its access list's mask, which was copied without the list.

**Fix.** A symlink is a card only with `--follow-links`. The old files are a skipped name, in the one list that every source reads. A stand-in is private if its folder had a list, or if it inherits one.

**Not taken.** Copying the list would keep colleagues' access. But the folder may be gone by then, so every update's plan would have to store it.
