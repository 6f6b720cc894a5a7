# A list's row that began with # was dropped in silence
- Rows: B10
- Scripts: title-taken-for-the-header, import-skips-hash-row, list-takes-id-from-another-column, first-row-taken-for-the-header
- Tests: TestLists
- State: mended
- Cost: none

A model that tested files found it. A spreadsheet's row for "#N/A" had a valid id, and `contact import` and `send --to-file` left it out and exited 0.

Any line that began with `#` and a letter was a comment. Taking such a line as a row could send to someone who was commented out, so one that has cells or an id is now refused, with its number.

Another tester found that a row whose id was "pending" took the supervisor's id from its notes. Under a header with a column for ids, an id anywhere else but beside the name is now refused.
That left tables whose ids have a heading that baton does not know. Their ids must now stand in one column, with no other text, and not under a heading for notes.
A table whose only ids are other people's, alone in a column with an unknown heading, can't be told from a right one.

A third found that a first row with no id and a cell such as "contact" was taken for the header, as the last row above the first person that had any heading. A row now replaces a header only if it has headings for both ids and names, or more cells than one that lacks either.
An id that was cut to under 40 characters passed for a name beside a whole one. From 20 on, it is now refused if it has a digit.

That fix caused a bug, which a model that tried it found: a title such as "Recipients" outranked the header below it, and the list was refused. A row now also outranks a title if it begins with a heading, or has `id`.
