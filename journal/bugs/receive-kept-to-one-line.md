# A recipient with a link and a name was stranded or refused
- Rows: B8, C6
- Scripts: none
- Tests: TestADownloadEndsWhenItsLinkIsRevokedAndItsOwnerIsNamed, TestWhatARecipientKeepsBesideThePackage
- State: mended
- Cost: none

Found by a model that tested links and teams. A download by a link that was revoked waited for ever, though its owner was also named by id.
And a second machine with the same key was told that it had lost its link.

**Cause.** A user can have several lines in a record. A session took the first that was not revoked, whether or not the home had its key, and never chose again.

**Fix.** It takes the first good line whose key it has. When the lookout sees that line revoked while another is good, the command starts a new session, which resumes as a rerun would.
