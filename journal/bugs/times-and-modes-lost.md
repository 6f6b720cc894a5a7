# Times or permissions did not arrive
- Rows: D3
- Scripts: times-lost-on-fuse
- Tests: TestOverwriteGivesEqualFilesTheirModesAndTimes, TestOverwriteBringsTheModesAndTimesOfUnchangedFiles
- State: mended
- Cost: none

Found by the models that tested the user's files and the known limits.

**FUSE.** libfuse 2 ignores a call that sets the modification time alone, so the access time is set too. The hidden folder also stayed there, since the ledger was still open
when it was removed, and FUSE learns of a close late. The ledger is closed first, and the removal is tried for two seconds.

**`--overwrite`.** A file with the right bytes was left as it was. It now gets the package's permissions and time, in place. A file with other hard links is left and named, since those may be the user's earlier versions.
Folders that are there keep their permissions: they may hold the user's own files, which a sender must not open to others.
