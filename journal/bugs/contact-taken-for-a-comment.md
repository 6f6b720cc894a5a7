# A list dropped a contact whose name begins with `#`
- Rows: none (found after bb3da490)
- Scripts: none
- Tests: TestAContactIsNeverTakenForAComment
- State: mended
- Cost: none

A model found it as a tester. `send --to-file` with the lines `bob` and `#post` exited 0 for bob alone.

**Cause.** Comments were blanked before any look at the contacts.

**Fix.** A line that is a contact's name is no comment. Refusing such names would have broken the homes that have one.
