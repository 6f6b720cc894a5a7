# The package's own files were taken for strays where a drive respells names
- Rows: none (new)
- Scripts: own-folders-deleted-as-strays, own-files-named-as-extra
- Tests: TestARespelledNameIsExtraOnlyIfItIsAnotherFile, TestAFolderThatIsDeletedFromThePartialDataIsMadeAgain
- State: mended
- Cost: none

Found by a model that tested real NTFS and exFAT drives; composed accents had been a lead. A receive deleted the package's empty folders as strays and signed,
and a merge listed the only copies of files as extra.

**Cause.** Entries were found by asking the drive, which ignores case. Extra files were found by comparing the drive's list with the exact or decomposed name.
After the strays were deleted, only files were looked at again.

**Fix.** A listed name stands for an entry if the two fold to the same, the exact name is not listed, and the drive finds the entry. The last look before the rename covers folders too.
On such a drive, a name that is there already keeps its spelling: it is the same name there.
