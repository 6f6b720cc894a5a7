# A correction from the page was more open than the version that it replaced
- Rows: B2 (P4), B3 (P3, P5), A13 (P6), C1 (P7), C12 (P12, P19)
- Scripts: page-confirmation-names-a-revoked-person, page-cannot-widen-a-correction
- Tests: TestACorrectionOnThePageIsNoMoreOpenThanTheLast
- State: mended
- Cost: the dialog's count of files reads the record. Go gains `Client.LastLink`, since the page uses only the public package

Found by a model that used the page in Chromium. Most of the causes lay in what a send inherits, and are mended there. The page still had to say and offer the same:

- The dialog's count ignored the earlier version, so it would have counted files that the send now leaves out. It rehearses the real send instead, and so shows the inherited patterns and any refusal before the click.
- It can empty a title or note, and send without the patterns.
- Where a former deputy's recipient stops the send, a tick box confirms the recipients.
- Revoking names the versions that it leaves alone, and its warning is scrolled into view.
- Reissue starts with the last link's time and passphrase.

I first meant to fill Leave out with the earlier patterns. Patterns that the user gives must match something and inherited ones need not, so that would have refused a correction that had dropped the excluded folder.

Models that tested the page afterwards found two more:

- The dialog worked out the recipients in JavaScript, from this version alone. It named someone who was revoked in an older one, and confirming that list was refused with no way on. It now shows the recipients that the rehearsal gives. That script posted the list as the old dialog made it, so it now takes the new dialog's list, and checks it.
- The rule that versions which share data are widened together had left **Allow more relays** unable to work for either. The dialog now has a box for each other version. Widening all of them unasked would have been shorter, but can't be undone.
