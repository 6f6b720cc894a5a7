# A list's row that began with # was dropped in silence
- Rows: B10
- Scripts: none; their cases are in the tests
- Tests: TestLists
- State: mended, by [two forms of list](../lists-of-recipients.md)
- Cost: a list in any other form must be rewritten

A model that tested files found it. A spreadsheet's row for "#N/A" had a valid id, and `contact import` and `send --to-file` left it out and exited 0.

Any line that began with `#` and a letter was a comment. Taking such a line as a row could send to someone who was commented out, so one that has cells or an id is now refused, with its number.

Another tester found that a row whose id was "pending" took the supervisor's id from its notes. Under a header with a column for ids, an id anywhere else but beside the name is now refused.
That left tables whose ids have a heading that baton does not know. Their ids must now stand in one column, with no other text, and not under a heading for notes.
A table whose only ids are other people's, alone in a column with an unknown heading, can't be told from a right one.

A third found that a first row with no id and a cell such as "contact" was taken for the header, as the last row above the first person that had any heading. A row now replaces a header only if it has headings for both ids and names, or more cells than one that lacks either.
An id that was cut to under 40 characters passed for a name beside a whole one. From 20 on, it is now refused if it has a digit.

That fix caused a bug, which a model that tried it found: a title such as "Recipients" outranked the header below it, and the list was refused. A row now also outranks a title if it begins with a heading, or has `id`.

The next models found more, partly caused by those two fixes.

| It showed as | Fix |
|---|---|
| A person with no id yet was dropped, if the row had a role such as "Contact", or the header was repeated below it | A row whose only heading may be a role replaces only a one-word title of that kind. No row replaces an equal header, or one for names and ids that has rows below it |
| `Recipients,` above `bob,carol` dropped Carol | below a padded title, another contact on the line is refused |
| The id in `Carol: NEW (was OLD)` or `Carol (ask OTHER),pending` got the files | several ids on a line must stand alone or as `Name <id>`. An id in a remark beside the name does not stand in for a filled cell |
| `identitypostproduction24@x.com` was refused as a cut id | an address is none |

A model that tried those fixes got past two of them. A line's only id could stand in the remark, as in `carol # was OLD`, and `OLD -> NEW` passed for a list of two. An id after a `#`, or in brackets with other words, is now refused however many the line has.
Below a title, `bob,ID` and `bob,` with a mistyped name each lost one person. They are now refused, as they are without the title.

That fix caused a bug, which the next model found: it looked for remarks across a table's cells, so a `#N/A` in one column refused `Bob <ID>` in another, and it knew no label but "id". It also missed remarks with a date or a comma, and titles such as `,Recipients,` and `Recipients, reel 2`.
The cause of most was that each check had its own idea of a table. There is now one, `headsTable`: several filled headings, of which one is no role, or which are for names and ids.

- In a table each cell is judged alone, and words before the id in its column must begin with the row's name.
- Anywhere else the line is judged whole, and may neither begin with nor hold a contact other than its person.
- In both, only a name, a label, an address or a closed aside may lead up to an id.

Refusing every second cell below `Recipient,Role` was rejected, since such tables are plain. So a mistyped contact beside another below `Recipients, reel 2` passes for a role, as any does below `Names, reel 2`. `carol was ID` passes for a name of two words, and `Zed #was <ID>` for one with a tag unless Zed is a contact.

A list with no header, whose first row has a role and no id, still can't be told from one with a header. Nor can `Carol <NEW>, was <OLD>` from a line with a second person.
