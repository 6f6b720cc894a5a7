# A relay took its unmounted lots for none
- Rows: new, like A8
- Scripts: lots-folder-unmounted, linked-lots-drive-unmounted, other-relays-lots-disk-passes
- Tests: its scripts
- State: mended
- Cost: one more `stat` for each look at the store; a volunteer who empties such a disk must run `relay restore`

A model that read the storage code left this as a lead. With a drive mounted on `store/lots`, the store's marker is on another disk. Without the drive the relay started empty, and a drain said "safe to delete its folder" with the only copy on that drive.

A running relay now puts a marker on that disk too, and notes beside the first that it must be there. It also measures the free space there, and not beside the marker.
The first fix only asked whether `lots/` was on another disk than the store. A tester linked it to a bare mount point on a third, which passed. The second did not read the marker, so another relay's drive passed.
