# A pattern that is also a name

`--exclude 'Reel [v2]'` left out that folder, since a name always matches itself. It also left out `Reel 2`, since the brackets are a class. The recipient signed for a film with a reel missing, and nobody was told.

| Option | Why, or why not |
|---|---|
| Let the name win if it exists | The pattern's meaning would change with the folder, and a user who meant the class would leak files |
| Let the wildcards win, as a shell does | The folder that the user has named would be sent |
| Refuse every pattern with brackets | `take[12].mov` is documented, and has only one sensible reading |
| Refuse if the source has such a name, and the readings leave out different files | Chosen |

The example has relatives, and the rule covers them by judging each step of a pattern by itself:

- `*[old].mov` matched `cut d.mov`, and missed `cut [old].mov`. So there is a reading in which brackets are plain, and `*` and `?` are still wildcards.
- `Take 1?` and `M*A*S*H` are names too.
- `Reel [v2]/*.tmp` dropped `Reel 2/a.tmp` even if `Reel [v2]` had no such file. So a reading counts once its step names something, whether or not the rest matches.

A file that another pattern leaves out in every reading decides nothing.

A refusal must give a way to say either thing. `Reel [[]v2]` is the name, and works on Windows, where a backslash parts folders. The wildcards had no spelling of their own, since the name always matches too. Putting one plain letter in brackets, as in `[R]eel [v2]`, gives one without a new flag. A test sends with both of the hint's patterns.

If nothing has the name, the pattern is a wildcard, and no program can tell that the user meant a folder that is gone.

A dry run of 200,000 files with two patterns took 3.11, 3.15 and 2.92 s at f6dab36, and takes 3.00, 3.21 and 3.32 s, with about 0.6 s more CPU. The runs alternated, on a busy machine. TestTypedNamesLeaveOutNothingElse types random names with special characters, and fails without the rule.
