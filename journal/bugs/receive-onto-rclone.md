# A receive onto an rclone mount exits 5
- Rows: none (a lead)
- Scripts: receive-onto-rclone-fails
- Tests: its script, which needs rclone
- State: open: the one attempt left wrong files under the final name
- Cost: none

A model that followed a lead found it. The receive fails before the download: on its lock file or, with `--vfs-cache-mode full`, since the mount says that no inode is free.
Ignoring that count [was tried and undone](../leads-hooks-and-files.md), since the mount then lost the files' bytes when their folder was renamed. Receive onto a disk, and copy from there.
