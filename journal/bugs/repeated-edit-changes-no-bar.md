# A repeated `revoke` barred nobody, and a repeated `add --to-link` let nobody back
- Rows: new
- Scripts: repeated-revoke-bars-nobody, add-does-not-let-a-link-back
- Tests: TestTheSendersLastWordOnAPersonCounts
- State: mended
- Cost: such an edit begins `--keep` anew, and so it does an unused link's time limit

A model that tested [the fix for undone revocations](revocation-is-undone.md) found both. Each command exited 0, and the next version did the opposite.

Across versions the later edit counts, but an edit that changes nothing in its own record wrote nothing. That fix had seen this only for adding a person.
Both now write again if another version has outranked them, and a revocation counts by its latest date. On an ended version, where nothing can be written, `revoke` exits 1.
