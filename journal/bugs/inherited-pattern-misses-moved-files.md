# An inherited pattern missed files that had moved inside the package
- Rows: new
- Scripts: inherited-pattern-that-still-matches-sends-moved-files, third-version-sends-moved-files, moved-folder-with-new-files-is-sent, refilled-path-hides-moved-files, second-pattern-hides-a-moved-folder, new-episode-is-refused-by-a-folders-name
- Tests: TestAnInheritedPatternDoesNotMissFilesThatHaveMoved, TestInheritedPatternsSendNothingThatWasLeftOut
- State: mended
- Cost: the note of the patterns lists what they left out, and the earlier listing is read once more. A new file with the name of an excluded one makes the send ask for the patterns

Found by a model that tested [the inheritance of patterns](inherited-pattern-is-guessed.md). Version 1 left out `office/fees`. The sender renamed `office` to `admin`, and the correction sent the fees, with only a warning.

A typed pattern with a slash is refused if it matches nothing. An inherited one was spared that check, since the sender may just have deleted those files.

My first fix refused a pattern that matched nothing, if its last name fitted a new path. A second model broke it in five ways, such as `*/fees` after one of two episodes had moved. It guessed from the pattern what had been left out.

My second noted the paths that were left out, and refused if one was gone and a new path had its name. A third model broke that in three ways: a version in between, new files in the moved folder, and a new folder in the old place.

So the condition is gone. The send notes the names of what it leaves out, and of their folders, and later versions keep them. A new path with such a name is refused, unless it is a folder that the same last step still reaches. I first spared any folder in which anything matched, and a fourth model hid one behind a second pattern. [A later fix](renamed-excluded-folder-was-sent.md) covers new names. A file that is taken out of an excluded folder is sent, since such a folder is never listed.

The list of names was later removed, and its cost with it. [One rule for new paths](../inherited-patterns.md) took its place.
