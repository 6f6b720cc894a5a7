# A correction from the page was more open than the version that it replaced
- Rows: B2 (P4), B3 (P3, P5), A13 (P6), C1 (P7), C12 (P12, P19)
- Scripts: none
- Tests: TestACorrectionOnThePageIsNoMoreOpenThanTheLast
- State: mended, but the dialog still names someone who is revoked only in an older version (page-confirmation-names-a-revoked-person)
- Cost: the dialog's count of files reads the record. Go gains `Client.LastLink`, since the page uses only the public package

Found by a model that used the page in Chromium. Most of the causes lay in what a send inherits, and are mended there. The page still had to say and offer the same:

- The dialog's count ignored the earlier version, so it would have counted files that the send now leaves out. It rehearses the real send instead, and so shows the inherited patterns and any refusal before the click.
- It can empty a title or note, and send without the patterns.
- Where a former deputy's recipient stops the send, a tick box confirms the recipients.
- Revoking names the versions that it leaves alone, and its warning is scrolled into view.
- Reissue starts with the last link's time and passphrase.

I first meant to fill Leave out with the earlier patterns. Patterns that the user gives must match something and inherited ones need not, so that would have refused a correction that had dropped the excluded folder.
