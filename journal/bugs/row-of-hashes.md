# A row that began with `########` and a tab was dropped
- Rows: new
- Scripts: tabbed-row-of-hashes-is-dropped
- Tests: TestLists
- State: mended
- Cost: a comment of several `#` and a tab is now refused

Found by a model that read the list's parser. A spreadsheet shows `########` for a date that does not fit, and pastes it so. The tab after the hashes counted as a comment's space, so the send went without that person. Only a space counts now, and the row gets the error that it gets with commas.
