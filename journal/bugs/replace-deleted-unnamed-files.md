# Consent for one file deleted others
- Rows: A2 of the list at 9f0f77b
- Scripts: page-replace-deletes-unnamed-files
- Tests: TestNamingOneFileDeletesNoOther, TestReplacingANamedFileDeletesNothing
- State: mended
- Cost: none

Found by a model that tested the page. After "Nothing else is replaced", every file that the new version lacked was deleted. The update took any consent to replace as consent to remove, and with `--overwrite` it dropped the user's list.

The consent now has two separate parts. `Update` covers the earlier versions' files, and is the only right to delete. `Replace` covers the named entries, with or without it.
