# A relay took its unmounted lots for none
- Rows: new, like A8
- Scripts: lots-folder-unmounted
- Tests: its scripts
- State: mended
- Cost: one more `stat` for each look at the store; a volunteer who moves `lots/` back to the store's disk must run `relay restore`

A model that read the storage code left this as a lead. With a drive mounted on `store/lots`, the store's marker is on another disk. Without the drive the relay started empty, and a drain said "safe to delete its folder" with the only copy on that drive.

A running relay now notes that `lots/` has a disk of its own, and the store then counts as missing without one. It also measures the free space there, and not beside the marker.
A second marker inside `lots/` would have made a volunteer who deletes the lots restore the relay too.
