# A restored home, and a bucket, sent an excluded file
- Rows: B4 of the list at bb3da490
- Scripts: none
- Tests: TestAHomeThatCannotKnowThePatternsAsksAboutNewPaths, TestAPatternWithTwoReadingsIsRefusedAsOnADisk
- State: mended
- Cost: a correction from a home that lacks the earlier send's notes needs `--exclude` or `--no-exclude`

Two models found these as users. A correction from a backup that was older than the send warned, and sent the budget. `--exclude '*/contracts'` sent the top's contracts from a bucket, where a disk refuses the pattern.

**Causes.** Patterns that the home could not know counted as none. And all other readings of a pattern were skipped for a source on no disk, though two need only names.

**Fix.** Unknown patterns count as inherited, so every path that the home does not know from the earlier version stops the send, or needs the page's tick. A backup that has the send's note of its paths knows that there were no patterns, and asks nothing. A source on no disk lies in the same imaginary folder as a package of several paths, so the same code tries its readings. It also skips `.local/share/Trash` now.

**Not taken.** Putting the patterns on record would tell the record nodes that something was left out, and change a format.
