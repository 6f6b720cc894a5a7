# After an upgrade, a rerun kept a flag that was dropped
- Rows: new
- Scripts: upgraded-rerun-keeps-a-dropped-region
- Tests: TestARerunOfAReleasesCorrectionTellsItsFlagsFromWhatItInherited
- State: mended
- Cost: a few bytes in a correction's journal

Found by a model that tested the fix in correction-dropped-a-longer-term.md, which caused it. Commit 9f0f77b began a correction with `--regions europe,asia`. After the upgrade, the command without that flag finished it and put copies in Asia, without a word.

That fix noted in the journal which terms were given as flags, and left the note out when none was. So an older journal, which never has the note, read as "all inherited".

Now every correction has the note. Without it, a term counts as inherited only if it is what that release would have inherited. Counting all as flags looked simpler, but would refuse the very same command once the replaced version has a longer term.
