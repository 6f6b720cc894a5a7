# A correction sends an excluded file that was saved and renamed
- Rows: B3 of the list at 9f0f77b
- Scripts: saved-and-renamed-excluded-file-is-sent
- Tests: TestInheritedPatternsSendNothingThatWasLeftOut, TestAProgramLearnsTheNewPathsAndThePatterns
- State: mended
- Cost: a correction that has a new path must give its patterns once more

Found by a model that tested [the fix for renamed folders](renamed-excluded-folder-was-sent.md). Version 1 left out `fees.csv`. The sender edited it, renamed it to `fees-final.csv`, and the correction sent it. Most programs save by writing a new file, so its number and birth time were new, as a copy's are.

A fix was built: the send noted each excluded file's path, and a correction asked for the patterns if one was gone while a file with its extension was new. The script passed. But that is also what deleting an excluded file and adding another looks like, and TestAnInheritedPatternDoesNotMissFilesThatHaveMoved requires such a correction to go. So the fix was dropped. It would also have missed a new extension, and a copy beside the original.

A second attempt compares bytes, and mends [the plain copy](copied-excluded-file-was-sent.md). No fact can show this case. To save and rename is to make a file, write other bytes to it, delete the old one and give the new one its name. To delete the fees and save unrelated notes is the same four steps, and leaves the same folder: no number, time or hash joins the two files in either. So a rule refuses both or neither, unless it guesses from similar names or bytes. A compressed spreadsheet keeps few of its bytes through an edit. An edited copy is the same case.

Some exact copies could be shown, and are not:

| The copy | Why not |
|---|---|
| Its original has been deleted | every send would have to read all excluded files, which are often the largest |
| Its original has been saved since, or it replaces a sent file | build output and a restored backup look the same |
| It comes from an excluded folder | a send promises to read no file in one |

So the rule now refuses both: [inherited patterns vouch for no new path](../inherited-patterns.md). That also covers a duplicate of an excluded folder.
