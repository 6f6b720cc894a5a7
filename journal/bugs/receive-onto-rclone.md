# A receive onto an rclone mount exits 5
- Rows: none (a lead)
- Scripts: none
- Tests: TestAnRcloneMountIsRefusedByName
- State: a stated limit: refused by name
- Cost: none

A model that followed a lead found it. The receive failed before the download: on its lock file or, with `--vfs-cache-mode full`, since the mount says that no inode is free.
Ignoring that count [was tried and undone](../leads-hooks-and-files.md), since the mount then lost the files' bytes when their folder was renamed. Receive onto a disk, and copy from there.

The refusal was an accident of those two errors, and named neither rclone nor the danger. On Linux, baton now looks up the mount's type and refuses `fuse.rclone` before it uses a link. That was also run on a real mount of rclone 1.60.
