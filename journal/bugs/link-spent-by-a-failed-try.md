# A link was spent by a try that wrote nothing
- Rows: D7
- Scripts: link-spent-by-a-failed-try
- Tests: its script, `TestAStrangerLooksBeforeItSigns`
- State: mended
- Cost: a look, and a second preparation of the folder, for each receive by link

Found by a model that tested the known limits. A receive by link onto a read-only or small disk exited 5, and the link then worked on no other machine. Neither error said why.

**Cause.** The link was claimed before the destination was looked at, since only its owner could read the file list.

**Fix.** A receive now [looks first](../look-first.md), and tries the destination with the file list before it claims the link.

The first fix found only a destination that can't be written, and the rest was thought unmendable: any check before the claim answers guesses about the names and sizes to someone who never shows in `status`.
That is true, and the promises now say so. A link that carried the package's name and size would not have told a conflict from equal files, and giving a claim back would have let two homes own one link in turn.
