# An inherited pattern cut a wanted file, or let an excluded one through
- Rows: new
- Scripts: inherited-pattern-cuts-a-file-that-was-sent same-name-package-sends-what-was-left-out renamed-part-sends-what-was-left-out
- Tests: TestAPatternWithASlashIsInheritedOnlyForTheSamePaths
- State: mended
- Cost: after a rename or another change of the paths, patterns with a slash must be typed again

A model that tested [an earlier fix](inherited-pattern-loses-its-folder.md) found it. That fix made three guesses from the package's name. Renaming `draft` to `final` turned `proxies/final/*.mov` into `./*.mov`, and the correction lacked the master. If the paths changed and the name did not, it guessed nothing, and sent the excluded files.

The guesses are gone. The note of the patterns now has the folder's path, or the names of several paths. A pattern with a slash is inherited only while that layout holds, and otherwise the send asks for the patterns.
We weighed keeping the plain rename, but a name does not tell it from a move into another folder. [Files that move inside the package](inherited-pattern-misses-moved-files.md) have their own page.
