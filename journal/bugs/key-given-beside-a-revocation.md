# A revoked recipient got the key, though `revoke` said that it had none
- Rows: A20
- Scripts: revoke-says-no-key-yet-files-arrive
- Tests: TestARevocationDuringTheReadForAKeyKeepsItBack
- State: mended
- Cost: Collecting the key takes one more round trip between record nodes.

**Found by** a model that tested access.

**How it showed.** With slow links, `revoke` exited 0 and showed no key as collected. A second later the recipient had the file.

**Cause.** A node stored `collected`, read a quorum, wrote `collected` back, and judged by the views from before that write. A revocation and the sender's own read fitted in between.

**Fix.** The node reads a second time, once `collected` is on a quorum. A revocation that this read misses ends later, so its sender's read has `collected`.
Skipping the second read when all views already hold `collected` would do with five nodes. With seven and two liars, three quorums need share no honest node, so it is never skipped.
