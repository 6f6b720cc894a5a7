# A frozen disk counted as progress
- Rows: C9
- Scripts: timeout-ignored-on-frozen-disk
- Tests: its scripts
- State: mended
- Cost: none

Found by a model that tested the user's files. With the destination frozen, `receive --timeout 3s` waited without end.

**Cause.** A sync of gigabytes shows no progress, so phases on the local disk count an answer to `statfs` as progress. A local file system gives that from memory.

**Fix.** The pulse also removes a name that is never there, which changes nothing but waits like any write. On Linux it stops too while the
folder's block device has requests and answers none. Btrfs has no one device, so a stalled device under it still passes until a call that the pulse makes waits for it.

**Rejected.** Syncing a small file as the pulse: on ext4 it can wait for the whole large sync, and the timeout would end work that advances.
