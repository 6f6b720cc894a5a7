# Backups and restores left things out, or marked the wrong folder
- Rows: A24, D8
- Scripts: backup-omits-unreadable-folder, monthly-limit-after-restore, restore-marks-the-mount-point, restore-marks-the-default-store, failed-init-leaves-half-a-node, restore-gives-up-a-moved-store
- Tests: TestARestoreReplacesOnlyDamagedSettingsAndKeepsThem, TestAnInitThatCannotMarkItsStoreCanBeRepeated, TestRestoredSettingsMarkNoStoreWhereItOnceWas, TestWhatAChangeOfKeysLeavesValid, TestNoSettingOfARelayIsLostInSilence, TestMishapsWithARelaysFolderLoseNothing
- State: mended
- Cost: a lost store takes a second `restore` if it was outside its node's folder or on a disk of its own, or if the settings were lost beside the key

**Found** by models that tested the operator's tools.

- `fs.Glob` takes a folder that it can't list for an empty one, so a backup exited 0 without it. `disk.Glob` fails instead, in all three places that listed by pattern.
- A relay's backup lacked its count of traffic. It has it now; what was moved after the backup is still unknown, and `restore` says so.
- `restore --from` is the only way to get a key back, and also declared the data gone. With the disk not yet mounted that left a marker under the mount point, so the relay later ran as an empty one. It now leaves a store outside its folder alone. That went by the path, and a second tester mounted the disk at `DIR/store`. So the backup now notes a store that is a mount, a link or missing; for an older backup, only the system's table of mounts can tell.
- Keys were compared only under the same file name, so an invite key's backup went into the root key's folder and took it over. A folder with keys now takes only a backup that has one of them.

Two more were leads from reading, and showed on real processes.

- `restore --from` keeps the files that are there, since they may be newer, and so it failed on a damaged `node.json`. It now sets aside one that is no longer JSON. Damage that leaves valid JSON can't be told from a newer setting.
- An `init` that could not mark its store left a key and settings, which barred the next try. It now takes them back.

The first of those fixes caused two bugs, which a model found.

- The backup's settings named the place that the store had since left. `restore` marked an empty store there and forgot the drive, so a receive was told that its data was lost. It now marks nothing if the settings were lost beside the key, or if `identity/` names a mount for the store. If all of `identity/` is lost, nothing tells of the move.
- It replaced newer limits and said "nothing was changed". It now names each file that it replaces.
