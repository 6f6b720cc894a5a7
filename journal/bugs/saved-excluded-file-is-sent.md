# A correction sends an excluded file that was saved and renamed, or copied
- Rows: B3 of the list at 9f0f77b
- Scripts: saved-and-renamed-excluded-file-is-sent, copied-excluded-file-is-sent
- Tests: none; the scripts are expected failures
- State: open
- Cost: none

Found by a model that tested [the fix for renamed folders](renamed-excluded-folder-was-sent.md). Version 1 left out `fees.csv`. The sender edited it, renamed it to `fees-final.csv`, and the correction sent it. Most programs save by writing a new file, so its number and birth time were new, as a copy's are.

A fix was built: the send noted each excluded file's path, and a correction asked for the patterns if one was gone while a file with its extension was new. The first script passed. But that is also what deleting an excluded file and adding another looks like, and TestAnInheritedPatternDoesNotMissFilesThatHaveMoved requires such a correction to go. So the fix was dropped. It would also have missed a new extension, and a copy beside the original.

Telling these apart needs the excluded file's bytes, which a send never reads, and an edit would defeat that too.
