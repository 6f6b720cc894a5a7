# A power cut took the links of a package that was signed for
- Rows: new
- Scripts: power-cut-loses-links
- Tests: its scripts
- State: mended
- Cost: on a local disk, a package with a symbolic link syncs the whole file system, and so waits for what other programs have written

A model that tested receiving cut the power after "Complete", on ext4 without a journal. All 100 links were gone.

Small packages are synced entry by entry. A link can't be opened for that, and only a journal makes its folder's sync cover it. Such a package now syncs the file system as well.
