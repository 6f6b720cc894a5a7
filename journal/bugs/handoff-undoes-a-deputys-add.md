# The handoff undid a deputy's add
- Rows: new
- Scripts: handoff-undoes-a-deputys-add
- Tests: TestACorrectionShutsOutNobodyElse
- State: mended
- Cost: none

A model that tested [an earlier fix](deputy-lifts-a-bar.md) found it, and that fix had caused it. A deputy revoked Bob in version 1 and then added him to the uploading version 2, whose send revoked him again.

Her `add` lifts no bar, and the send revoked everyone who was barred. It now spares a line that a deputy has added after every bar against it. The bar still holds for later versions.
