# A node that learned a release before the certificate dropped the keys for good
- Rows: none (a lead)
- Scripts: none
- Tests: TestANodeThatLearnsTheReleaseBeforeTheCertificateLosesNothing
- State: mended
- Cost: none

**Found by** a model that read the record node. It was shown on a real store, and not with processes.

**How it showed.** A lagging node was written the votes to release, took the delivery for one that was never handed off, deleted its wrapped keys and unlisted it. The certificate came with the next merge and undid neither.
With enough such nodes, `check` and proofs with files would fail and `inbox` would lack the delivery.

**Fix.** A certificate that comes after the release makes the node fetch the keys again, and list the delivery.
