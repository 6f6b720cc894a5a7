# An update keeps what it takes away

## The problem

Up to f6dab36 an update deleted the files that the sender had cut, unless the user "may have put them back". To know that, it guessed at the folder's past from change times, birth times and notes in the home. Each round of testing by a model found another story in which the guess was wrong, in both directions. A restored file was deleted in three known ways, and in a fourth when a colleague had made the first update, since the notes were then in her home. A copy of a folder kept a cut scene and was signed for.

A second group of guesses derived checksums for folders that 9f0f77b had received, from marks, locks and the relays. It still refused some untouched parts.

## The rule

An update deletes a file only if a new file takes its place, and it has just seen the old bytes to be the sender's. All else that gives way is moved to one new folder beside the package, `baton-old-files-*`. The result names that folder. A wrong guess would now cost a move, so there is no need to guess.

| What gives way | What happens to it |
|---|---|
| A changed file with an earlier version's checksum | deleted |
| A cut file, or one whose name becomes a folder's | kept |
| A changed file of which the home has no checksum, if it has the earlier size | kept |
| Whatever `--replace` or the page gives up, also for a first version | kept |

## What each change gains by itself

A model made the first four as prototypes, and measured them once each on ext4.

| Change | Gain | Cost |
|---|---|---|
| Sum an old file during the read that copies it | `SIZE=1200 MEMORY=400 scripts/true-size receive:file:local:1.5:version` goes from 50.6 s to 34.8 s. Of an old file of 200 MB, 200 MB are read in place of 399 | 117 lines. Where fingerprints can't be trusted, the second read stays |
| Move cut files | Closes the losses above, and deletes 331 lines | Cut files take room until the user deletes the folder. A file that was put back is moved again by each update |
| Keep what has no checksum | Old parts update, and 371 lines go | An edit of the same size in such a folder is moved, where it was refused. `baton check` beforehand brings the refusal back. This is the weakest trade |
| Only a commit gives a plan up | A stopped rerun no longer leaves a folder mixed. If a plan's tree is away, the download uses another hidden folder | The stopped update's files take room meanwhile |

Keeping every replaced file would need no proof at all. It was rejected, since each correction would leave another 6 TB on the disk.

## What a review of the prototypes found

- **A kill gave two folders,** since each run drew a new name. The name is now noted in the hidden folder before the first move. If a rerun finds a path taken there, it uses a numbered folder inside, so nothing is overwritten.
- **A file that became a folder was deleted,** though the changes listed it as removed. So were an empty file and a symlink that `--replace` named, because "has no bytes" was taken for proof.
- **`--replace` on a first version deleted the file,** since that merge has no plan. It now takes the update's way.
- **Finishing a plan was ambiguous.** The prototype tidied up whenever a done plan was there. After a second plan had been taken back, it would have named that plan's files by the first one's steps. And a lone file that was given up stayed hidden after a kill, in a folder that a message called safe to delete. A plan now has three names in turn: `plan`, `moved` and `done`.
- **Taking an update back** dropped an old file whose place held one of the same size and time. It is now kept unless its checksum is known.

The order matters. Moving the old files before the plan is marked as moved makes a rerun think that the user has restored them. A first try also counted a moved plan as a stopped update. Two fault tests then failed, rightly: such a folder is no mixture.

## What a tester found

A model that wrote none of this killed real updates at random moments, a quarter of them run by f6dab36. Between the runs it edited and restored files, moved the package away, and deleted, renamed or replaced the folder of old files. In 305 rounds before the mends below, and 635 with some or all of them, no edit was lost, and no receipt was for wrong or mixed files. It also ran out of inodes at nine points, and updated lone files. Three faults came of that and of reading the code.

| Fault | Mend | Other options |
|---|---|---|
| Old files of a package with mode 0700 went into folders with 0755, where other users could read them | The plan notes each folder's mode and group, and its stand-in gets them. If the group can't be given, its bits are dropped. A plan of f6dab36 has no such note, and gives 0700 | Always 0700 is shorter, but would keep a colleague from her own file on a shared drive. Copying the modes at the move is too late, since cut folders are gone by then. Access lists are not copied |
| A symlink or a file under the noted name made every rerun fail, with the given-up files still hidden | Such a name counts as none, so a new one is drawn. No symlink inside is followed either | |
| A rerun deleted a file that lay aside, if its place had one of the same size and time again. A test showed it with an edit that kept its time, in a home without checksums | Only the sender's bytes, or a second name of the same file, are dropped | |

A discard now takes the second hidden folder too, whose name follows from the first one's.

Two things stay. The hidden folder of a stopped version remains after a later version has updated the package. And a send of the folder around the package includes the old files, as it does any visible folder: leaving them out by name would be a guess.

## Size

Package `dest` had 7,274 lines at f6dab36. The guesses took about 190 with them, and the single read, the kept folder and the page's consent added about 390. It is smaller again only because about 230 lines of pure logic and system calls moved to `core/listing`, `core/filesum` and `system/disk`. Most of the deleted guesses were in `role/recipient` and `home/memo`.

Going only forward after a restore would delete `retreat.go`. It was not tried: a folder whose new files were overwritten by a backup can't go forward once the delivery has ended.

## Tests

`TestAnUpdateDeletesOnlyTheSendersBytesThatItReplaces` mixes edits, restores, parts and lost checksums. `TestAnUpdateEndsWhollyOldOrWhollyNewWhereverItIsStopped` strikes at every call, and wants one named folder with every cut file. `TestOnlyACommitGivesUpAPlanWhoseFolderIsAway` stops the rerun at every call. The first and the last were seen to fail with their rules taken out.
