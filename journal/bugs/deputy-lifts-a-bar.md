# A deputy's addition undid the sender's revocation in every later version
- Rows: new
- Scripts: deputys-group-brings-back-the-revoked, former-deputys-add-still-pardons
- Tests: TestTheSendersLastWordOnAPersonCounts
- State: mended
- Cost: a deputy who can't read an earlier version must add newcomers by name

A model that tested [the fix for undone revocations](revocation-is-undone.md) found both. A deputy's group let in someone who was revoked in a version that she could not read. And her `add` lifted the bar for good, even after her removal.

The fold took the versions that it could read for all of them, and any `add` for the sender's word. Now her group is refused if a version is missing, and only the sender's `add` lifts another version's bar.
The random test's model had been changed along with the code, and had copied both mistakes.
