# Inherited patterns vouch for no new path

A correction inherits the `--exclude` patterns of the version that it replaces. Models that tested it found one leak after another: an excluded file or folder had been moved, renamed, copied or saved under a new name, the pattern no longer matched, and the correction sent it with exit code 0.

## What was tried

By f6dab36 there were four guards, in 364 lines, and each guessed at the user's history.

| Guard | What got past it |
|---|---|
| Note the names of what was left out, and refuse a new path with such a name | any new name |
| Note each excluded entry's inode number and birth time | a copy, and a save, which most programs do by writing a new file |
| Refuse a new folder if an excluded one is gone | a duplicate beside the original |
| Compare the bytes of new files with those of excluded ones | an edited copy, and any copy of a folder, since a send never reads inside an excluded one |

No further guard can help. Saving the fees under a new name leaves the same folder as deleting them and writing unrelated notes; [the bug's page](bugs/saved-excluded-file-is-sent.md) has the argument.

## The rule

Every one of those stories ends in a path that the earlier version lacked. So a correction that inherits patterns exits with 2 if it has such a path, and lists them all. Giving `--exclude` or `--no-exclude` is the consent, and the hint has the flags to paste. Go gets a `NewPathsError` with the paths and the patterns.

The first prototype had only that rule, and deleted 360 lines net. It lost one guard: an excluded file that is renamed over a sent file has no new path. The check of inode numbers and birth times came back for that, in about 55 lines. It is a fact and no guess, and it also catches an excluded folder that takes the place of a sent one with the same names in it. The stored note keeps its shape, so the patterns and traces that f6dab36 wrote still count. Its names and stamps are ignored.

The prototype skipped folders. An empty new folder now counts too, since its name can be the secret. A new folder with files is not named, because its files are.

## What it costs

- A correction that adds frames needs its patterns once more. Scripts written for 9f0f77b give them already, since that release inherited none.
- The hint's flags are judged like any typed pattern. One with a slash that no longer matches anything is refused, with its own advice. We thought of sparing the earlier version's patterns that check. But a script that repeats `--exclude audio/private` is protected by just that refusal when `audio` is renamed.
- Bytes that are copied over a sent file go. baton does not judge the bytes at a path that the earlier version had.

It is faster than the guesses. A dry run of a correction of 200,000 files took 3.94, 4.06 and 3.75 s at f6dab36, and takes 3.35, 3.28 and 2.85 s. The runs alternated, on ext4 with a warm cache, `GOMAXPROCS=4` and a busy machine.

## How it is checked

TestInheritedPatternsSendNothingThatWasLeftOut renames, copies, saves and parks excluded files at random over four versions. It fails without the rule for new paths, and without the check of origins. In a run by hand, f6dab36 sent a folder, an excluded file was renamed over a sent one, and the new program refused the correction.

## One more pattern dropped the others

A model tested the rule on real processes, by doing what each hint said. Three hints led to a leak, with exit code 0 and a warning.

| The hint | What the user typed | What the recipient got |
|---|---|---|
| Leave an open file out with `--exclude` | `--exclude project.db` | `contracts/`, which the first version had left out |
| Write `Reel [[]v2]` for the name | just that pattern | `fees`, likewise |
| Add `--exclude "fee $500.pdf" --exclude "~$*"` | that, pasted into bash | both files, since the shell made `fee 00.pdf` and `~` of them |

The cause is the same: any `--exclude` took the place of all inherited patterns.

| Option | Why, or why not |
|---|---|
| Put the inherited patterns into every hint | It misses the user who adds a pattern unprompted |
| Add typed patterns to the inherited ones | A script that narrows its patterns would send too little, and exit with 0 |
| Refuse what only a dropped pattern matches, unless `--no-exclude` is given too | Chosen. It guesses nothing, and a respelled pattern passes |

So the two flags now combine. Hints also put a pattern in single quotes if a shell would expand it in double ones; a test has `sh` read 500 random patterns back. `cmd.exe` does not know single quotes, and there the refusal is the guard.
