# Lists of recipients have two forms

## The problem

A list decides who can read a package. The parser of commit b613c1b tried to read whatever people write: `Bob: ID`, `Bob (public key: ID)`, several people on a line, and tables with any header or none.
Five regular expressions told a name from a remark, and a ranking told a header from a title. [Twelve bug scripts](bugs/import-skips-hash-row.md) came of it, several caused by the fix before.

Two wrong answers were left, and a model saw both in runs. `carol was ID` sent the files to that id. `bob,carol` below the title `Names, reel 2` dropped Carol. Both exited 0.

## The options

| Option | For | Against |
|---|---|---|
| More rules for remarks | no list is newly refused | `carol was ID` and `Ann Lee ID` have the same shape, so no rule can part them |
| The header must be the first line | the least code | refuses spreadsheets with a title, which the manual's own example has |
| **One entry a line, or a table with an id column, below any title** | every recipient stands in a place that can mean nothing else | `Bob: ID`, `Bob,ID` with no header, and a table of contacts with no id column must be rewritten |

The third was chosen. The parser went from 580 lines to 461, of which 39 are the import. That is far less than the 450 lines that had been estimated to go: encodings, separators and the checks below are most of the code. What went is every rule that reads prose.

## Where someone could still be dropped or added

| Place | Rule | Why |
|---|---|---|
| A title | refused if it has an id, or mentions a contact or `@group` that the table leaves out | `Also for Ann` above the header would drop her. `Ann's crew` passes if Ann is in the table |
| A row with an empty id | refused, even if its name is a contact | falling back on the name was a guess that the two are the same person |
| An id in another column | refused | it may be the intended one. This also catches a stray quotation mark that swallows the next row |
| A contact in another column | ignored under a heading such as `Manager`, if the row has an id. Otherwise refused | below the title `ID, reel 2`, the line `bob,carol` is two people |
| A name that is a contact with another id | refused | either may be meant |

A title that names a stranger, with no id, can't be told from any other title. That person could not have been sent to either.

## What went wrong on the way

The first draft let any line with an id heading replace the header just above it, so that the title `IDs` would work. Then `Zed,ID?` as a table's first row became the header, and Zed was dropped.
Now only a line with headings for both ids and names replaces it. A test also showed that an id after three backticks passed for a code fence.

A second model ran the cases that b613c1b refused through the new parser, and two of them passed: `ann #was <ID>`, and the row `Cat,ask Ben <ID>`. Any words before `<ID>` had become a name, also `// Ben`, and a comment that a spreadsheet had put in quotes.
So a name with a `#` or a leading mark now needs quotes, and a row's two names must contain one another. It also found that of two tables side by side, the second was dropped in silence unless it held a raw id. Such a header is now refused.
`ann and Cat <ID>` still reads as one name. Refusing every name that mentions a contact would refuse `Bob Smith <ID>` for anyone who has a contact `bob`.

## Checks

`TestLists` has the cases of the deleted scripts. A tool rewrote three sample lists in 94 ways, as people and spreadsheets save them. 75 gave the same people. The other 19 were refused: they were empty, held a NUL, or had other text in place of an id. None was misread.
