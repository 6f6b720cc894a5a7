# Letting a house back restarted its link's time limit
- Rows: new
- Scripts: add-restarts-a-links-time-limit, advised-revoke-ends-the-correction, advised-new-link-has-no-protection
- Tests: TestALinkThatIsAddedAgainLapsesOnTimeAndPassesOnItsWholeLimit
- State: mended
- Cost: a correction that 9f0f77b sends after such an `add` inherits the shorter remainder

A model that tested [an earlier fix](repeated-edit-changes-no-bar.md) found it, and that fix had caused it. `add` named a standing link again to lift another version's bar. A limit runs from the latest naming, so the link worked after its printed time.

At first we made that `add` refuse, with the advice to revoke the link and add the house again. The next model followed the advice: it revoked the last waiting recipient, so the data was deleted, or else got a link with no passphrase and no limit. That is worse than a longer limit, so we undid it.

Now the link is named with the time that it has left, which every record node understands. We had rejected that, since later versions would inherit the remainder as their whole limit. But the record still has the first naming, and `Record.LinkLimit` gives its limit if the link's end has not moved.
