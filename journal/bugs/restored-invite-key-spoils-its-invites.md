# A restored invite key's new invites collide with its unused ones
- Rows: new
- Scripts: restored-invite-key-spoils-its-invites
- Tests: none
- State: open
- Cost: none

Found by a model that signed an invite after an invite key's backup, restored the backup, and signed another. Both had one seat, so the second person was told that someone else had used the invite.

The record knows nothing of an invite until it is used, so the restored folder goes on right after the last seat that is taken.

No fix was built. Taking seats from the top, or at random, only makes a collision rarer: a second restore collides again, and a key has 20 seats by default. It would also end the rule that all seats before the last taken one are given. A true fix reserves each seat on the record when it is signed, which is a new statement, and fails for a key that signs offline.
