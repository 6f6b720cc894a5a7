# The same send starts anew if its group has changed, and waits behind its own upload
- Rows: none (found after bb3da490)
- Scripts: changed-group-waits-behind-its-own-upload
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** hang (72 hours), or else a silent second upload from zero. Plain use and one interruption.
**Promise:** U1, "after 75 and 130 the same command resumes"; `send --help`, of `--ref`: "no send with it ever makes a second delivery".

**Steps.** `send Reel --to @crew --ref job-1` is interrupted. Someone is added to the group, or taken out. The very same command makes a new delivery from zero, and the ref moves to it. It does not name or cancel the first upload, which stays `uploading`, on the quota and in the old members' inboxes.
If the package takes over half the quota, the rerun waits with "over quota: your other deliveries take...", until the first upload is abandoned after 72 hours. An edited `--to-file` or a contact's new id has the same cause (from reading).

The reference defines a rerun by "the same recipients", but nothing tells the user, and every other passed-over upload is named.

**Cause.** `role/sender/index.go`, `pathsAndPeople`: the journal's key has the resolved ids, so `findEarlier` sees nothing. `role/account/ref.go`, `handedOffAs`, returns nothing for an unfinished upload, and `tie` then overwrites the note.

**Rule.** A send names an unfinished upload of the same paths, with the `add` or `revoke` that would keep it. A ref never leaves an upload behind.
