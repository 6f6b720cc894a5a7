# A hung store hung the relay's commands and its health check
- Rows: new
- Scripts: hung-store-hangs-the-relays-commands, hung-store-hangs-a-resting-relays-status
- Tests: TestARelaysCommandsEndWhileItsStoreHangs
- State: mended
- Cost: a disk that needs over 4 s to show a small file is reported as not answering

A model stopped the FUSE share that held a relay's store. `status`, `drain`, `backup`, `doctor` and `/healthz` never ended, so the volunteer could not even order a drain. Commit 9f0f77b has it too.

**Cause.** Every command read the store's copy of the network's file, and then its marker, with no time limit.

**Fix.** Reports ask the store through one call that waits 4 s, and fails at once while an earlier answer is overdue. I first meant to put the limit into the check of the marker itself. But every write makes that check, and a slow disk would then have failed writes. A node that starts still waits too, since it must not forget an epoch.

My first form left `backup` and `doctor` hanging, on the owner of the lots' folder and on the saved roster. Both now ask the store first.

A model that tested it found that a resting relay's status read the store by another way, which now has the same limit.
