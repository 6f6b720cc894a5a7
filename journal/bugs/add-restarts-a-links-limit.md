# Letting a house back restarted its link's time limit
- Rows: new
- Scripts: add-restarts-a-links-time-limit
- Tests: TestALinkThatIsAddedAgainLapsesOnTime
- State: mended
- Cost: such a house needs a `revoke`, an `add` and a new link

A model that tested [an earlier fix](repeated-edit-changes-no-bar.md) found it, and that fix had caused it. `add` named a standing link again to lift another version's bar. A limit runs from the latest naming, so the link worked after its printed time.

That `add` is now refused while the limit runs. Our first idea was to name the link with the time that it has left, but later versions would inherit that remainder as their whole limit.
