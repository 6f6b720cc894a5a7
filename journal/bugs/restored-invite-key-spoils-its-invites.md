# A restored invite key's new invites collide with its unused ones
- Rows: new
- Scripts: restored-invite-key-spoils-its-invites, mark-closes-an-older-shared-invite
- Tests: TestCopiesOfAFolderGoOnWithEachOthersNumbers, TestAMarkClosesNoUnmarkedInvite
- State: mended for invites that are signed from now on
- Cost: an invite key can't sign offline, or before the record nodes are upgraded. One write of the record for each of its invites, and two more reads for each 256 places that are left

Found by a model that signed an invite after an invite key's backup, restored the backup, and signed another. Both had one seat, so the second person was told that someone else had used the invite.

The record knows nothing of an invite until it is used, so the restored folder goes on right after the last seat that is taken.

Taking seats from the top, or at random, only makes a collision rarer: a second restore collides again, and a key has 20 seats by default. It would also end the rule that all seats before the last taken one are given.

So each invite reserves its seats on the record before it is handed out. The mark is a withdrawal, since nodes already store those, merge them and hand them to the next epoch.
At first it withdrew "the shared invite that begins at this invite's last seat", which old nodes accept, and we thought that no such invite could exist. A tester made one with the last release, which sets no marks, and a restored folder closed all five of its places. Marks now have serials of their own, so the record nodes must be upgraded first.

Any folder may be an old copy, so an invite key that reaches no record node now refuses. It exists to be the key that is online.
