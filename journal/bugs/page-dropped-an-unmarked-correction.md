# The page dropped a correction that had not marked the earlier version
- Rows: new
- Scripts: page-drops-a-correction-that-has-not-replaced
- Tests: TestAHandoffEndsOnlyARowThatHasNoStepAfterIt
- State: mended
- Cost: a stopped correction that a command has finished keeps its row until Resume or Remove

A model found it by killing `baton ui` between a correction's handoff and its mark. After the restart the verdict `safe` removed the row, and Resume with it, so the earlier version was never marked as replaced. Edits that waited for the handoff were lost in the same way.

A delivery's status does not show those steps, so it no longer ends a row that has any. Resume takes them, and uploads nothing. We did not read the earlier version as well: that is one more query for each row, and says nothing of the edits.
