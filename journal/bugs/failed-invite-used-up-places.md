# A failed `network invite` used up an invite key's places
- Rows: new; caused by a fix
- Scripts: failed-invite-uses-up-an-invite-keys-places, folder-put-back-gives-an-invites-seats-again
- Tests: TestAFailedInviteUsesUpNoPlaces
- State: mended
- Cost: a small file for each failed invite; a copy of the folder still skips those places

A model let two record nodes fail to write. An invite for 15 of a key's 20 places exited 75, and its rerun found 5 places left. The marks that keep copies of a folder from giving a seat twice had caused this.

**Cause.** The other three nodes stored the mark, and the folder took its own failed mark for a given invite.

**Fix.** The folder notes a mark as idle before it sets it, and removes the note before it hands the invite out. It skips idle marks. The note is bound to the folder's place and is in no backup, since a stale one would give seats twice. I first thought of asking the nodes whether they can write, but that only shortens the window.

**Limit.** If another copy misses the failed mark and sets the very same one, the first folder gives those seats again, unless they are taken. Only the first to use a seat can join.

A model copied the folder between a failed invite and its rerun, and later put the copy in its place, which gave the seats again. The note's name now depends on the folder's inode and birth time. A snapshot of the whole disk keeps both.
