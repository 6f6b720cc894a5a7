# A short manual, and where the rest went

## The problem

The README and `docs/` had 61,000 words by `wc -w`, and the pages for users 36,000 of those. Each tester's story had added a sentence, so the usual case was hard to find. "Known issues" was 842 of the README's 2,007 words. The page on performance cited about twenty commits, and limits stood in six places.

## The options

| Option | Words for users | Why not |
|---|---|---|
| Tighten the sentences, and keep every rule where it is | not built | An [earlier rewrite](users-manual.md) had done that. The length comes from the number of rules |
| Delete the rare rules | about 16,000 | Tests and the checkers' models follow those rules, and a later change could break one unseen |
| Keep the main rules for users, and move the rare ones to pages for developers | 16,000, and 758 in the README | chosen |

So the whole text hardly shrank: 54,000 words remain, and 6,000 went to [the journal](figures-up-to-f6dab36.md). Only what a user must read was halved.

A rule stayed on a user's page if ignoring it loses data, leaks files, or surprises someone in ordinary use. The others are in `docs/design`, mostly in their old words, so that no meaning changed in the move.

A model that had not written the cut then compared it with the old pages and the list of promises. It found 110 faults: 29 statements were wrong or too strong, and 32 facts had no place. The worst was that the first promise had lost its exception for `--changes-only`. Mending them put 1,000 words back. So a cut needs a second reader, however carefully it was made.

## Words

"Correction", "version", "patch" and "replacement" were one thing. Users now read only "version", which the page's button and the JSON already said. "Patch" remains the name of the format in which a version borrows data.
