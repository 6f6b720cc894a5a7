# The handoff overrode a correction's own expire
- Rows: new
- Scripts: handoff-overrides-the-corrections-own-expire
- Tests: TestACorrectionFollowsALongerTermOfTheReplacedVersionUntilItsHandoff
- State: mended
- Cost: one more optional field in a send's journal

A model found it while it tested [the fix that follows the replaced version's term](correction-missed-a-later-term.md), which had caused it. The send knew an `expire` only by a changed value. So one that gave the correction the very period that it had inherited gave way to the earlier version's longer one.

The record now says which periods an amendment has set. A restart made the same comparison, and its new delivery has no such amendment, so its journal notes which periods it has taken over.
