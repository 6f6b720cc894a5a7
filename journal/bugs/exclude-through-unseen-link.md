# `--exclude` sent a file that a pattern named through an unseen symlink
- Rows: B7
- Scripts: exclude-through-excluded-link-sends
- Tests: TestAPatternThroughASymlinkThatIsNotSentIsRefused
- State: mended, except for a symlink on another drive that is not sent
- Cost: an excluded folder's names are listed if another pattern leads into it, and that pattern's last name matches something that is sent. One more library, for the table of mounts

Found by a model that compared dry runs with commit b613c1b. With `--exclude links --exclude '**/current/*.key'`, where `links/current` leads to `v3`, b613c1b left `v3/secret.key` out. Commit 9f0f77b sent it.

The [check of other readings](../one-reading-of-exclude.md) knew only the symlinks that the walk met, and the walk enters no excluded folder.

Two sentences of the manual could not both hold: that a pattern which matches through a symlink is refused, and that an excluded folder is never opened. We weighed three ways out.

| Way | Why not |
|---|---|
| Suppose that any name in a pattern may be an unseen symlink, and refuse | It keeps both sentences, but refuses `--exclude .git --exclude '**/proxies/*.mov'` for every film |
| Refuse only if the pattern also matches nothing | It still leaks where the pattern matches elsewhere, and `**/` is the documented way to let a pattern match nothing |
| **List names for symlinks, where one could matter** | Chosen |

The reason for never opening the folder was a share that does not answer. So the search reads the table of mounts, which touches no share, and enters no mount point. It starts only if the pattern's last name matches an entry that is sent, and goes only where the pattern leads. Beside the source, `**` alone leads nowhere, as in b613c1b.

The manual's sentence about excluded folders is now narrower. Its two tests, `TestAnExcludedFolderIsNeverOpened` and `TestAShareThatIsNotSentIsAskedNothing`, pass unchanged.
