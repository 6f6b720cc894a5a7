# A former deputy's unused link was inherited
- Rows: new
- Scripts: former-deputys-link-is-inherited
- Tests: TestTheSendersLastWordOnAPersonCounts
- State: mended
- Cost: none

A model that tested [the fix for a deputy's recipients](deputys-pick-is-inherited.md) found it. The house used the link that version 2 gave it, and inherited version 3 after her removal.

Her additions were followed by key, and each version's link has a new one. That had seemed harmless, since only the sender sees the new link, but the deputy had still chosen the house. They are now followed by the link's name too.
