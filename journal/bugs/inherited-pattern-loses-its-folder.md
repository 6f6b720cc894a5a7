# An inherited pattern missed a folder that had become a part of the package
- Rows: new
- Scripts: second-path-sends-what-was-left-out
- Tests: TestAPatternWithASlashIsInheritedOnlyForTheSamePaths
- State: mended
- Cost: such a send asks for the patterns

A model that tested [the inheritance of patterns](correction-is-more-open.md) found it. Version 1 was `reel --exclude reel/private`. The correction added a second path, and Bob got the folder.

That fix took a new name for a renamed folder, and cut the old name off. The folder may as well lie inside the new package, or around it. Each pattern was then given for all three places.
Letting it match at any depth would have been simpler, but could leave out files that the earlier version had, which an update then deletes.
So could the three guesses, and [a refusal has replaced them](inherited-pattern-is-guessed.md).
