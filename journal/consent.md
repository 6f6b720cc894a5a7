# Consent to replace a file

## The problem

A model used the page in Chromium at f6dab36, and lost its work in three ways.

| What it did | What was lost | Cause |
|---|---|---|
| Clicked **Replace them** on a row that named one file, and counted 200 more "of the right size" | a retouched frame among the 200 | the consent had every file of the right size, so that one click would do |
| Clicked it, stopped the download, wrote new work into that file, and resumed | the new work | the consent was a list of entry numbers, kept until the program ended |
| Resumed a stopped update to version 2, after the folder had gone to version 3 | two files of version 3 | the stored tick said "earlier version", but ran as `--overwrite`, which also goes back |

The first had been a deliberate change, to spare users a second question. Its test asserted the loss.

## The rule

Consent is for the files that were named, as they were then, for one run.

- A refusal lists only files that are known to be in the way, and gives each a **stamp**. A file of the right size is named in a second refusal, once its bytes are seen to differ.
- A run replaces a file only if it still has its stamp. That is checked before the download, after it, and just before the moves.
- A path given to `--replace` is stamped when the run begins. So work that is saved during a download of hours is refused too.
- The page drops the consent at any Resume. A change of the speed limit restarts the run inside, but keeps the consent.
- A refusal names the files that were given up on sight again, beside the new ones. Without that, two files would be asked about in turn for ever, since each answer holds for one run.

## What a stamp is

| Option | Why not, or why |
|---|---|
| A hash of the bytes | Exact, but a refusal would read all that is in the way: hours for a 6 TB master, also for a user of the command who never consents. Not built. |
| The fingerprint that `dest` already has | Its seed is new in each process, and the page's question outlives a restart. |
| **A hash of the path, kind, size, modification time, change time and inode** | One `lstat` a file. The change time catches a tool that restores the modification time. |

The change time counts only where the file system's probe has shown that it is reliable. Elsewhere, as on FAT, an edit that keeps both the size and the modification time goes unnoticed. That file is still not lost, since whatever is given up moves to the folder of old files.
A stamp can also change with no edit, as after a `chmod`. That costs one more question.

The Go package's `Replace` and `InTheWay.Entries` changed from `[]int` to `[]Obstacle`. A second pair of fields would have kept every program compiling, but left the documented use, `Replace: refusal.Entries`, with the fault. That line compiles as before.

## Long lists

An error names 100 files and counts the rest, and a row shows about five without scrolling. A user's edit could be the 101st. So for more than five files, **Replace them** first opens the whole list.

## Going back

The command goes back a version with `--overwrite`, on purpose. A row is different, since its user asked before the later version existed. Two things now hold:

- A finished download of a later version closes the unfinished rows of earlier ones in that folder.
- That misses an update by the command, so the page's receives also set `NotBack`. They fail if the home has noted a later version in that place, and the row then offers to go back. The notes may be stale, which costs only the question.

## Where no consent helps

A part of a changes-only version replaces nothing, since the rest may need those bytes. Its refusal was an `InTheWay` all the same, so the page offered **Replace them** again after each click, and a program that agrees to every refusal would never end. It is a plain error now, which says to receive all of the version. A model tested this in Chromium.

## Cost

A folder with both a file of another size and an edit of the same size takes two clicks, with the download between them. The second run keeps what the first has fetched. For a later version the row now recommends **Update that copy**, which needs no such guess.

## Tests

`TestConsentIsForTheNamedFilesAsTheyWere` plays a user who agrees to every refusal and keeps working, between runs and just before the moves, with edits that keep size and time. It fails when the stamps are not compared. `TestThePageReplacesOnlyWhatItHasNamed` and `TestAnOldRowDoesNotTakeAFolderBack` play the stories above in Chromium.
