# A send did not know the drive of a file that a followed link led to
- Rows: new
- Scripts: followed-file-on-a-remounted-drive-is-mixed, followed-file-on-a-moved-drive-reaches-the-revoked, followed-file-beneath-an-absent-drive-is-sent, mounted-file-on-a-remounted-drive-is-mixed
- Tests: TestTheDriveOfAFollowedFileIsKnown, TestANewMountOfASingleFileChangesTheFingerprint
- State: mended
- Cost: a scan looks once at each folder above a followed file. A stopped send with such a link to another drive reads its files again after the upgrade

Found by a model that tested `--follow-links` with real drives. A rerun missed that the drive had been mounted anew, trusted the file's times, and a recipient signed for a mix of two versions. And a revoked recipient got the file once its drive had another mount point.

Both had one cause. The scan looked for mount points above the named paths and the followed folders, but not above followed files. It now looks above every root.

Our first fix left the search for missing drives as it was, since we guessed that such a link would dangle. The model then put an old file beneath the mount point, and a rerun cancelled the upload and sent that file. The special case is now gone from both.

The model got the same mix with no link, from a single file that was mounted into the folder. Such a mount now counts too.
