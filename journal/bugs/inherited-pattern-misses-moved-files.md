# An inherited pattern missed files that had moved inside the package
- Rows: new
- Scripts: none
- Tests: TestAnInheritedPatternDoesNotMissFilesThatHaveMoved
- State: mended
- Cost: a correction asks for the patterns if one with a slash matches nothing, and its last name fits a new path. The earlier listing is read once more

Found by a model that tested [the inheritance of patterns](inherited-pattern-is-guessed.md). Version 1 left out `office/fees`. The sender renamed `office` to `admin`, and the correction sent the fees, with only a warning.

A typed pattern with a slash is refused if it matches nothing. An inherited one was spared that check, since the sender may just have deleted those files. It is now spared only if nothing new could be them: no path that the earlier version lacked fits the pattern's last name.

Without the earlier listing, `fees/*.pdf` would have been refused for any package with a script in it. And the last name of `cache/*` is taken to be `cache`, or every new file would have stopped the send.
I did not follow files by inode. A restore or a copy changes it, and a pattern names paths: a file that is renamed so that no part of the pattern fits is sent, as it would be with the pattern typed.
