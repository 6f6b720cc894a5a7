# Removing a deputy revoked the sender's own links
- Rows: new
- Scripts: deputys-removal-revokes-the-senders-links
- Tests: TestACorrectionShutsOutNobodyElse
- State: mended
- Cost: none

A model that tested [an earlier fix](former-deputys-link-is-inherited.md) found it, and that fix had caused it. A deputy had added one unused link, and her removal revoked all unused links of a running correction.

An unused link has a zero signer, and `keysIn` matched that like a person. It now matches such a link only by its name. The model test has only people, so it had missed this.
