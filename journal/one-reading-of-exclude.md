# `--exclude` has one reading

## The problem

Commit b613c1b read each pattern in the package, with or without its name, and also as a path from the working folder, through links. [Thirty bug scripts](bugs/send-takes-what-it-must-not.md) came of that.
Two faults were left. The search for links entered shares that were excluded, so a dead one held up the send. And a pattern that matched nothing said nothing: `--exclude secrets` sent `secret/`.

One thing could not be given up. A pattern that kept a file at home must not come to send it without an error, since a sent file can't be called back.

## The options

| Option | Result |
|---|---|
| Keep both readings, and warn of a pattern that matches nothing | the search that hangs stays |
| Read from the top. Refuse absolute paths, `..`, and a pattern with a slash that matches nothing | not enough. `*/*.tmp` used to take `film/a.tmp` too, and `**/latest/*.key` went through the link `latest`. The first still matches something and the second may match nothing, so both would leak |
| Refuse every pattern that begins with a wildcard, or that passes a link | refuses `**/cache/*.tmp` and `*/*.tmp` where they are harmless |
| **As the second, and refuse a pattern if the shell's reading picks a file that would be sent** | chosen |

So the other readings live on as a check (`files/source/readings.go`). It leaves nothing out, so a mistake in it can't drop a file. It works on the names that the walk has found, and resolves links as text, so it enters no excluded folder.
Its price is about 190 lines, so the matcher and its checks together went only from 569 lines to 510. The gain is in what can go wrong, not in size.

The package's name may still lead a pattern, since `show`, a dry run and the shell's completion all write paths so. It is taken off, and is no second reading: in a package `film`, a folder `film` is `film/film` or `./film`.

## The library

`bmatcuk/doublestar/v4` does the matching, for `--only` and for junk too. It differs from the old matcher in ways that would each have changed what is sent.

| Difference | What is done |
|---|---|
| `{a,b}` are alternatives, so `*{1}*` would drop more | braces are escaped |
| `cut [2]` does not match itself | such a step becomes `{pattern,literal}` |
| `[!a-z]` and `[+-9]` match a slash, so `*[!a-z]*` would match every file in a folder | a slash is added to a negated class, and the other is refused |
| no `[[:digit:]]` | refused. Keeping it took 87 lines |
| `reel/**` matches `reel` itself | a last `**` becomes `*` |

## Checks

A model compared dry runs of b613c1b and of this code on random patterns: with wildcards, classes, braces, escapes, other case and accents, from four working folders, with several paths and with kept and followed links.

| Drive | Runs | Same files | Both refuse | Now refused: matches nothing | Now refused: another reading | Other files, with no error |
|---|---|---|---|---|---|---|
| ext4, with links | 4,000 | 1,977 | 140 | 1,349 | 534 | 0 |
| exFAT | 2,000 | 1,063 | 77 | 652 | 208 | 0 |

The first draft of the check leaked in 21 of 2,500 runs. It forgot the package's name above several paths, followed links, and links between the working folder and the source.
The two matchers alone differed on 39 of 7.8 million random pairs of a pattern and a name. Those that were looked at were backward ranges such as `[a-,]`, which now match their first character, and a `*` that the old matcher ended in the middle of a character.

## What is left

A pattern that starts with `**/` and leads through a link *inside an excluded folder*, back into what is sent, used to leave files out. To see that link, the folder would have to be entered. The same goes for a link that lies off the way from the working folder to the source.
Such a pattern now draws only the warning that it matches nothing, or none if it also matches elsewhere.

A second model reproduced this with `--exclude links --exclude '**/current/*.key'`, where `links/current` leads to `v3`, and looked for a rule that closes it. Without entering the folder, baton would have to suppose that any name in a pattern may be an unseen link.
That refuses `**/cache/*.tmp` whenever some other `.tmp` file is sent, which is the very case that the pattern is for. So the gap stays, and the changelog names it.
