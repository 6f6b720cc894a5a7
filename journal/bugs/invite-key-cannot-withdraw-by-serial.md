# An invite key could not withdraw its unused invite by serial
- Rows: new
- Scripts: invite-key-cannot-withdraw-by-serial
- Tests: TestARestoredInviteKeyWithdrawsItsLaterInvitesBySerial
- State: mended
- Cost: none

Found by a model that restored an invite key's folder, and withdrew an invite that was signed after the backup. The command exited 2, and a stranger joined by the invite.

With no note and no member, the serial was taken for a name. And an invite key withdraws by a seat's number, which the serial does not show. But the key can derive the serials of all its seats, so it now looks for the number among those.

A shared invite's serial gives its first seat, and not how many it has. Guessing a count could have withdrawn members of the next invite. So only the invite itself is closed, which is all that is needed while nobody has used it.
