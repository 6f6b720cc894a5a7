# A revocation exited 0, and the data was deleted on the revoked receipt
- Rows: A14
- Scripts: none
- Tests: TestARevocationThatSucceedsKeepsTheData, TestNoPromiseIsReleased, TestVotesThatANodeNeverGives, TestWhenAReleaseIsDue
- State: mended
- Cost: A `revoke` that is killed between its two round trips delays a `delivered` release by 72 hours.

**Found by** a model that checked clients' histories under load.

**How it showed.** `revoke` of the only signer, just as `--keep` ran out, exited 0. The data was deleted all the same, and the delivery then stood as `expired`.

**Cause.** The three rules of [release votes](../release-votes.md) left revocations out, as promising nothing. One that takes away a receipt promises that the data stays.

**Fix.** Any open revocation holds back a release that rests on who is awaited. A signer's revocation gets no vote after a vote to release, and is answered "late". Other revocations still get votes then, since they withdraw a naming whose vote was split.
The model has this race now, and finds no state with both quorums at five or seven nodes.
