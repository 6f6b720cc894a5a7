# A correction silently dropped people, or nearly all files
- Rows: A11 of the list at bb3da490
- Scripts: none; `correction-for-one-more-house-drops-the-rest` and `correction-cuts-the-master-unseen` showed it
- Tests: TestWhomACorrectionLeavesOutIsNamedAndStillAwaited, TestACorrectionThatLacksMostFilesAsksFirst, TestCompareFindsTheFilesThatOnlyOneVersionHas, TestWhatASendNowSkipsIsNotRemoved
- State: mended
- Cost: a version that lacks over half of the files or bytes needs `--again`. Each correction reads the earlier listing from the home once more

A model found both. `send --replaces ID --to-link "New house"` went to that house alone, and the others left `sent --unsigned`. A folder with only the mended frame cut the 49 others, and no line said so.

**Cause.** A send looked at the earlier recipients only when it inherited them, and at the earlier files only to weigh bytes. The page had a comparison of files of its own.

**Fix.** `sender/difference.go` names whom a version leaves out and which files it removes and adds, for the command, `--dry-run`, the page and the Go package. The page's own comparison is gone. `listing.Compare` walks both listings in step, so it needs no map of two million paths. [Those who are left out stay awaited](versions-overlooked-each-other.md).

**What counts as most.** The first draft counted the paths that are gone. That refuses the two commonest corrections: frames that are renumbered, and `cut_v1.mov` that becomes `cut_v2.mov`. Matching removed files to added ones by size spares the first, but not the second. So added files and bytes count against the removed ones. A wrong folder of the same size therefore passes, with its differences listed.

`autosend` makes its own comparison and asks for a consent, so it skips this one.

**What a tester of the fix found.** `--again` also overrides revocations, so following the new hint gave the version to someone who was revoked. A flag of its own would be a feature, so an `--again` that the files need now answers only that (TestConsentToMissingFilesLetsNoRevokedPersonIn). A master of 0 bytes passed, since its path was still there; emptied files now count. A file that is merely shorter does not: a new encoding may well be half the size.

**Skipped names.** A second reader saw that names which an earlier release sent, and which are skipped now, counted as removed, though an update leaves them in place. `listing.Compare` now passes over them, and `update-deletes-what-a-send-now-skips` needs no `--again`. A listing can't show whether a `._NAME` held a resource fork, and a folder of old fonts has no other data. So one is passed over only if it has the 4,096 bytes that macOS writes for a file with no fork, or is too small for a fork. The first form lacked the second case, and the script failed.
