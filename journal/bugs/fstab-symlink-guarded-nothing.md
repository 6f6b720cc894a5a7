# A mount point that `/etc/fstab` named through a symlink guarded nothing
- Rows: new
- Scripts: fstab-path-with-a-symlink-guards-nothing, hung-share-in-fstab-hangs-every-send
- Tests: TestTheTableMayNameAMountPointThroughSymlinks
- State: mended
- Cost: none

A model found it by reading the guard. With the drive unmounted, a first send delivered an empty folder and exited 0, and a relay started on the bare mount point. Commit 9f0f77b has it too.

**Cause.** The table's paths were only cleaned, and then compared with resolved ones.

**Fix.** They are resolved too. Resolving each whole path would have examined every share in the table, and one that hangs would have hung every send. So only the parent is resolved, unless the last name is a symlink.

That was not enough. A model listed a mount point inside a hung share, and every send hung. A row now gets a second, and is otherwise taken as written (`TestAPathThatHangsIsAskedOnlyOnceUntilItAnswers`).
