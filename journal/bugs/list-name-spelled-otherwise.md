# A list's old id passed the check of its name
- Rows: new
- Scripts: list-with-a-stale-id-passes-the-name-check
- Tests: TestAnOldIDIsRefusedHoweverTheListSpellsItsName
- State: mended
- Cost: none

Found by a model that imported a crew list, gave one contact a new id, and sent with the old list. For `"Smith, Carol"`, a no-break space, or an accent in Excel's plain CSV, the send exited 0 and the old key got the files.

The import stored a name without commas and with plain spaces, but the check looked up the cell as it stood. Both now spell a name with one function.

The finder proposed refusing every name that is not in UTF-8. That would have broken lists that send correctly today, since the id alone decides. A lost letter now matches any letter, and the row is refused only if some contact fits and none that fits has the id.

A second model passed the check with a curly apostrophe, capitals and a `?`. Those now match too, unless a contact has exactly that name.
