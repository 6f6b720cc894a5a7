# A restored invite key's new invites collide with its unused ones
- Rows: new
- Scripts: restored-invite-key-spoils-its-invites
- Tests: TestCopiesOfAFolderGoOnWithEachOthersNumbers
- State: mended for invites that are signed from now on
- Cost: an invite key can't sign offline. One write of the record for each of its invites, and one more read for each 256 places that are left

Found by a model that signed an invite after an invite key's backup, restored the backup, and signed another. Both had one seat, so the second person was told that someone else had used the invite.

The record knows nothing of an invite until it is used, so the restored folder goes on right after the last seat that is taken.

Taking seats from the top, or at random, only makes a collision rarer: a second restore collides again, and a key has 20 seats by default. It would also end the rule that all seats before the last taken one are given.

So each invite reserves its seats on the record before it is handed out. We first thought that this needs a new statement, which old nodes would have called a lie. But a key may already withdraw "the shared invite that begins at seat N", and no shared invite begins at another invite's last seat. That withdrawal is the mark. Nodes of every release store it, merge it and hand it to the next epoch.

Any folder may be an old copy, so an invite key that reaches no record node now refuses. It exists to be the key that is online.
