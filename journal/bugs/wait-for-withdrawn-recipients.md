# After a withdrawal the data was deleted too early
- Rows: A13
- Scripts: none
- Tests: TestALostKeyCanBeRevokedBeforeTheNewOneIsAdded, TestAWithdrawalDeletesNothingThatATeamAwaits, TestALongKeepRunsFromTheWithdrawal, TestTheWaitForAWithdrawnRecipientBeginsWhenNobodyElseIsAwaited, TestTheWaitForWithdrawnRecipients
- State: mended
- Cost: A delivery with a revoked, withdrawn recipient who never signed is kept three days, also with a shorter `--keep`.

**Found by** the models that tested the record and the operator's tools.

**How it showed.** The three days after a withdrawal were cut short by a later revocation, a longer `--keep` was not given, a team's good member was not waited for, and the guide's steps for a lost key deleted the data at once.

**Cause.** The three days and `--keep` each counted from another start. A revoked member's receipt made its whole team "not pending". And revoking the withdrawn recipient made the delivery `delivered`, which knew nothing of the three days.

**Fix.** One start, the latest of the withdrawal and the last change of who is awaited, and the longer of the two terms. Pending means unrevoked and unserved. A node also notes withdrawn recipients who are revoked, and holds a `delivered` release for three days after the last revocation.

**A wrong first plan** was to note the time only when a revocation meets a withdrawn recipient. A node on an empty disk, or of a new epoch, never sees that moment, and would have released early.
