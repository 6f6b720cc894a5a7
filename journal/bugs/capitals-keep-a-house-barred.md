# A link that was replaced with other capitals left its house barred
- Rows: new
- Scripts: other-capitals-keep-a-house-barred
- Tests: TestACorrectionShutsOutNobodyElse
- State: mended
- Cost: none

A model that tested [an earlier fix](revoked-house-in-another-form.md) found it. A deputy revoked North and added "north" to the same version, and the next version left the house out.

Within a version the names were compared exactly. Another spelling now lifts the bar too, if it was added after the revocation.
