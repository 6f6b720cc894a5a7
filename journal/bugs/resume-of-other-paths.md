# A Go caller's resume of other paths was told "safe"
- Rows: none (a lead)
- Scripts: resume-with-default-keep-is-ignored, resume-with-first-terms-is-ignored, resume-refused-after-two-sends, resume-ignores-terms-after-a-new-send, resume-of-other-paths-after-add, resume-of-other-paths-after-a-new-send, resume-with-other-exclusions
- Tests: TestEditsLeaveTheRecipientsThatTheLastOneNames
- State: mended
- Cost: a resume scans the source if its exclusions differ, or if no journal has the delivery; a journal gains a field, which earlier programs skip

**Seen** by a model that tested the commands. `Send` with `Resume` needs no source once the delivery is handed off, so it reported that delivery as safe whatever paths it was given.

If the home still has that delivery's journal, paths that lead elsewhere are now refused, as other recipients are. `Edits` is the way to change them.

A tester showed that the check was skipped once `add` had changed the recipients. The paths are now compared whomever the journal is for.

The next one showed that it passes where a newer send has replaced the journal. A model's reading added that a new `Exclude` passed too, so the caller took a file for left out that its recipients could fetch.
The journal now keeps a hash of the exclusions and the choice of links. If that differs, or if no journal has the delivery, the source is scanned and must give the listing that the home keeps for proofs.

That fix refused an unchanged resume after two later sends of one size, since the journal forgot the first. It now keeps it. The model that found that also saw new terms dropped in silence once a newer send had the journal. They are now refused.

**Not taken.** The label has only the last part of the path. Comparing at every resume would refuse a source that has changed since the handoff, which is allowed.

**Not compared.** The paths, if they lead nowhere; the exclusions of a delivery that an earlier release made; and bytes, where names, sizes and times all agree.

A model then showed that a resume with a delivery's first terms was told "safe" after a rerun had changed them and a newer send had followed. The journal now keeps the terms that were last asked for, and the resume is refused.
The next model showed that the default keep was not compared at all. That exception was for format 1, which never gets there, and is deleted.
