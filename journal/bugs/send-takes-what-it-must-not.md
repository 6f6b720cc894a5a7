# A send took along the key, partial downloads, junk and excluded files
- Rows: A2
- Scripts: none
- Tests: TestASendTakesNoSecretOfBatonsAlong, TestAPatternIsReadFromThePackagesTopOrRefused, TestWhatAPatternPicksInAPackageCalledFilm, TestAnExcludedFolderIsNeverOpened, TestWhatIsNeverSentStaysOutHoweverItIsReached
- State: mended, by [one reading of patterns](../one-reading-of-exclude.md)
- Cost: one more `lstat` for each folder; a send whose only path is skipped or excluded exits 2; patterns that are paths on the disk must be rewritten

Models that tested files, connectors and the sender's filters found it. A recipient got the sender's secret key through `--follow-links`, another delivery's plaintext from a partial folder,
`$RECYCLE.BIN` from `send drive/*`, and a file that `--exclude` named. A full path with `*` also left out files that it did not name.

There are three ways into a package: a folder's child, a named path and a followed link. Each filter guarded only some. The home was an exclusion that was worked out from the named paths.
Now the walk asks one question of all three (`files/source/skip.go`), and knows the home by its inode.

Patterns are matched step by step, so a name with brackets can lead to a wildcard. One that is made from a path no longer lets `*` stand for the package's name.
Full paths also apply behind followed links. Accents are composed before the match, and a path gets the case that its names have on the disk.

The first fix caused two bugs, which a model that tested it found. `./day*/x` no longer reached a source called `day1`: a path's beginning may now have wildcards. Another tester showed that it must also be tried against the path as typed, since a wildcard can stand for a link.
And `/media` meant both the package's folder and the computer's, so linked footage was dropped in silence. It now means the package's if that exists, and what is dropped behind a link is named.

A last tester found that a start with wildcards was not tried for one of several named paths. It is now.

Three more ways were found later, the last two by a model that tested `send`. A pattern that *begins* with a wildcard was matched only inside the package, so `*/day1/fees.txt` missed in `send shoot/day1`.
It is now a path from the working folder too. That reading may not be meant, so what it alone drops is named. A folder's path did not reach the named paths in it, and a lone file escaped its own relative path.
And `[!A]` meant "! or A", so exactly the wrong files went. `**/` stood for one folder, and now for any number.
A model that tested those fixes showed that both were too narrow. `[-_]` and `[[:digit:]]` matched nothing, so a class is now read as a shell reads it. And a folder that was the only path was sent whatever covered it.

A later tester put `**` above the source, as in `"$PWD/**/*.key"`. It was spent on one folder of the way there, and excluded nothing. It now goes on inside the package. That alone lost `"$PWD/**/film/contracts"`, where it ends above the source. The same tester found that and wrote the fix: both readings count.

`'**/shows/**/*.key'` then left out only the keys at the top. A third special case would have left 2 of a tester's 1,854 patterns wrong, where 12 were. So the two earlier ones were deleted:
`remainders` walks the pattern down the path to the source, and returns all that can be left of it. All 1,854 now agree with the tester's own matcher.

By reading, a model saw that `[[:upper:]]*` knew only ASCII, and so sent `École`. The named classes now come from Unicode's tables.

## The cause under all of those

Within half an hour the next tester, a model, had three more: a path from a working folder inside the source, a relative path behind a followed link or through an inner one, and another case behind a wildcard on exFAT.
Each earlier fix had translated one more kind of path into a pattern of the package, so each kind that nobody had thought of was missed.

The translations are deleted. A pattern is now a list of steps (`files/source/route.go`), which the walk follows from folder to folder. It starts them at the package's top, and at the root along each path that the source or a followed link has.
A link that a pattern leads through adds its target as one more start. A step differs in case from a name only if that folder's drive tells the two apart.
That tester's random patterns now leak only where one ends at a link to the source, which is meant: `--exclude latest` must not drop `v3`.
A model that tried this found one hole. A pattern that names an entry of the package was not followed as a path, even from the package's own top, where both are the same. So a followed link to that file still sent it.

The rewrite caused three bugs, which the same model found within minutes. Each link made a route from the root, and routes were kept distinct by a search, so 2,000 links never ended: starts are now looked up by their folder.
A deleted working folder made a relative path empty, which picked the root. And `--name Film` passed for a folder `film` on a drive that ignores case. It also showed that `**/latest/*.key` led through no link.
It then found three more that the fixes had caused. The search for links touched a dead share beside the source, and now enters only folders on the way there. So a link two steps off that way, behind a wildcard, is not followed.
A path through a bind mount no longer reached a named path, since that had been one of the deleted translations. And Unicode's classes made `*[[:alpha:]]` 90 times slower, which they now do only for names that are not ASCII.

The fix for `**/latest/*.key` caused one more: its search also entered excluded folders and resolved kept links, so a dead share there made the send exit 75.
Leaving out every excluded folder was dropped on paper, since `links/latest` may lead back into what is sent. The search now leaves out only the shares in Linux's table of mounts that the walk surely never enters, and the links straight into them.
Still open: with `--follow-links` a link may lead the walk into any share, so all are searched. So is one behind a chain of links.
A model that tried this showed that only a `**` step spares a share: a name or a `*` that leads onto it still touches it.
For the share's own path, as in `--exclude mounts/nas`, that was one `lstat` to see whether the package has such an entry. The table of mounts now answers that. A model that tried this found one more look, for a path with a last slash, as a shell completes it.
A pattern that goes on into the share, as `*/*/*.tmp` does, still searches it: a link in there may lead back into what is sent, and to miss it would send a file that was excluded.
