# Letting a house back restarted its link's time limit
- Rows: new
- Scripts: add-restarts-a-links-time-limit
- Tests: none
- State: open: the fix was undone
- Cost: none

A model that tested [an earlier fix](repeated-edit-changes-no-bar.md) found it, and that fix had caused it. `add` named a standing link again to lift another version's bar. A limit runs from the latest naming, so the link worked after its printed time.

We made that `add` refuse, with the advice to revoke the link and add the house again. The next model followed the advice: it revoked the last waiting recipient, so the data was deleted, or else got a link with no passphrase and no limit (advised-revoke-ends-the-correction, advised-new-link-has-no-protection). That is worse than a longer limit, so we undid it. Two older hints in `sender/links.go` and `sender/deputy.go` give the same advice.

Our first idea was to name the link with the time that it has left, but later versions would inherit that remainder as their whole limit.
