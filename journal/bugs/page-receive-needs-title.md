# The page began no download while the holders gave no title
- Rows: T5
- Scripts: none
- Tests: TestADownloadWaitsForHoldersThatCannotGiveItsTitle, TestClosingADialogCallsOffItsDownload
- State: mended
- Cost: none

**Found by** fault seed 63001, under the rule `silent`: a receive on the page of a ruined delivery said "try later" beside a quorum. Two models took the rule to be wrong. A third found it right.

The page reads the file list for the row's title, and is to go on without one. But that read shared its 11 s with the whole request, and [the fix for closed dialogs](page-close-signs.md) queued nothing once that context had ended.
So with the first lot's holders paused or damaged, no receive began: none waited, earned the overtime, or reported the loss. It was a regression, and no release has it.

Each read now has its own patience, and only the end of the request itself calls the download off. The rule is unchanged.
