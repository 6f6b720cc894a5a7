# `check` counted a skipped partial folder as extra
- Rows: new
- Scripts: check-counts-a-skipped-partial-folder
- Tests: TestADesktopsNotesInACutFolderAreNotExtra
- State: mended
- Cost: none

Found by a model that tested the files on disk. A source that held an interrupted download failed its own proof. The list of extra files had its own copy of the rule for skipped names, without that one. It now asks the sender's rule.
