# `--follow-links` sent an excluded folder, and took in the hash list
- Rows: new
- Scripts: followed-link-sends-an-excluded-folder, hash-list-lands-in-a-followed-folder, excluded-symlink-is-followed-below-an-alias
- Tests: TestAFollowedLinkDoesNotBringBackAFolderThatIsExcludedByName, TestAHashListInAFollowedFolderIsRefused
- State: mended
- Cost: with `--follow-links`, each pattern takes one more pass over the names

Found by a model that used two flags together. With `--exclude private`, a symlink to `private/contracts` was followed and sent. Spelled `private/`, the same pattern was refused.

The check of [other readings](../one-reading-of-exclude.md) ran only for a pattern with a slash, since a bare name matches at any depth. But a followed symlink skips the folders above its target. The check now runs for every pattern when symlinks are followed. A bare name is still not read from the working folder, which would refuse a source that merely lies in a folder of that name.

The place of a hash list had the same blind spot: it was checked against the typed paths, and not against the followed ones. Each rerun then sent the last run's list as a new delivery.

A second model found two more ways: the excluded folder is itself a symlink, or is one of several typed paths. A followed symlink is now refused if any step of its chain names something excluded (`TestNoSymlinkIsFollowedThroughWhatIsExcluded`). I did not compare real targets, since excluding one of two symlinks to the same folder is a fair way to send it once.

A third model found that each step was compared as it was spelled. Below a symlink, as `/tmp` is on macOS, the excluded path was not recognised, and the file was sent. Each step is now named by its real folder, and every symlink among the steps is followed in turn (`TestWhatIsExcludedIsKnownByAnyPathToIt`). Writing that test showed a second way: a symlink outside the package that leads to the excluded one.
The next tester saw that `..` after a symlink was still read as text, so a target is now walked name by name, as the system does.

That refused a target such as `private/../reels`, which a model noted as a lead. A real folder that the target leaves again is no longer a step. A symlink in it still is (`TestASymlinkMayLeadOutOfAnExcludedFolderAgain`).
