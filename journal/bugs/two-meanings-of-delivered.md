# A revoked signer made a delivery `delivered`
- Rows: B6
- Scripts: none
- Tests: TestARevokedSignerDeliversNothing, TestOneReceiptServesATeam, TestWhoseReceiptCountsAndWhoSeesIt
- State: mended
- Cost: `state` in JSON changes for such deliveries, also in old proofs, and a revocation can undo `delivered` until the release.

**Found by** the models that tested the record and the known limits, and by seed 497554988 of `whohas`.

**How it showed.** `state` was `delivered` on a revoked recipient's receipt alone, other recipients were told so, and errors said "received by all its recipients".

**Cause.** The record had two tests. `delivered` counted every receipt, and the release only those of signers who are not revoked. The views corrected the first by a `standing`, which a recipient's slice could not work out.

**Fix.** `delivered` is the release's test. The older test is left in one place: stored votes can say `delivered` on a revoked receipt, and the rule that shows one who was named too late as revoked must not then hit the teammate who still waited.
