# A Go caller's resume of other paths was told "safe"
- Rows: none (a lead)
- Scripts: resume-of-other-paths-after-add, resume-of-other-paths-after-a-new-send
- Tests: TestEditsLeaveTheRecipientsThatTheLastOneNames
- State: partly: other paths still pass once the home has no journal of that delivery, as after a newer send
- Cost: none

**Seen** by a model that tested the commands. `Send` with `Resume` needs no source once the delivery is handed off, so it reported that delivery as safe whatever paths it was given.

If the home still has that delivery's journal, paths that lead elsewhere are now refused, as other recipients are. `Edits` is the way to change them.

A tester showed that the check was skipped once `add` had changed the recipients. The paths are now compared whomever the journal is for.

The next one showed that it passes where a newer send has replaced the journal. No fix was tried. The delivery's label has its path, and could be compared.
