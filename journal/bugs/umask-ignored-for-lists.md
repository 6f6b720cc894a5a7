# Lists of file names ignored the umask
- Rows: B14
- Scripts: no-backup-on-drive-without-modes
- Tests: its scripts, TestWhatARecipientKeepsBesideThePackage
- State: mended
- Cost: none

Models that tested secrecy and keys found that proofs, reports and hash lists were readable by all under `umask 077`, and that a backup failed on a drive that refuses `chmod`.
Each was made private and then given its mode with `chmod`. Each is now created with its mode, which the system narrows.
