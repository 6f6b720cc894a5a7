# A withdrawn key joined again
- Rows: A21
- Scripts: none
- Tests: TestAWithdrawalEndsAllThatItNames, TestAWithdrawnKeyCannotUseAnotherInvite
- State: mended
- Cost: A withdrawn user or relay needs a new key.

**Found by** a model that tested the operator's tools.

**How it showed.** Whoever had a withdrawn key ran `join` with the shared invite that lay beside it, and then received and signed as the old id.

**Cause.** A node checked the seat, and never the key. A key counts as withdrawn only while all its invites are.

**Fix.** Nodes spend no invite on a withdrawn key, by a join or by an offer. A key with one good invite still counts as good, since stores have members who were let in again on purpose.
