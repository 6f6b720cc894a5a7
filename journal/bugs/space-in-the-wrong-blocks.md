# Free space was counted in the wrong blocks
- Rows: new
- Scripts: space-counted-in-the-wrong-blocks
- Tests: its scripts
- State: mended
- Cost: none

A model that tested receiving found it on a FUSE share: a package of 30 MB was not refused on 10 MB, and filled it.

Linux counts space in `f_frsize`, and baton multiplied by `f_bsize`, which a share may set to its size for a transfer. The receive's check and the one that nodes use for their disks now take the right one.
