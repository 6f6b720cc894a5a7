# A protected guest could not join, and a pasted link was refused
- Rows: D7
- Scripts: none
- Tests: TestAGuestWhoseKeyIsProtectedCanJoin, TestALinkWorksWithWhatMailAndChatPutAroundIt
- State: mended
- Cost: none

Models that tested keys and links found these.

`join` never unlocked the key. It now asks for the passphrase, and `Client.Join` does the same work for an unlocked client in Go.

A link or an invite had to be all of its text. It is now found among other words and quoting marks; the checksum shows where it ends.
A text with two different links is refused, so that nobody spends another house's.
