# A refusal left out the check that would have cured it
- Rows: none; found after the list at 9f0f77b
- Scripts: full-home-makes-an-untouched-file-your-own
- Tests: TestAPartWithoutSumsUpdatesAndItsEditsAreKept
- State: mended
- Cost: the replaced files take room until the user deletes them

Found by a model that received with a nearly full home, which then had neither sums nor marks. The later update called an untouched file maybe the user's own, and advised only `--replace`.

The hint took any one sum for all of them, and the update itself had just derived the sum of a small file. It now advises `check` whenever a sum is missing, unless the user is revoked from that version and so can't run it. Failing the first receive for a full home was rejected, since its files are right.

The refusal itself is gone since then. A file without a checksum gives way, and the update [keeps what it takes away](../keeping-old-files.md).
