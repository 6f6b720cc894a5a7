# With wrong clocks, a deputy who was named again could cancel an earlier delivery
- Rows: B6 (K16) of the list at bb3da490
- Scripts: none
- Tests: TestADeputyWhoIsNamedAgainCancelsNothingEarlierWhateverTheDates
- State: mended, unless an earlier release names her again
- Cost: naming a former deputy again reads each live delivery once more

A model had reasoned this as a limit of [the removal's rules](../removal-writes-nothing.md). Record nodes tell from two dates whether she was removed since her appointment. Those come from different readings of the nodes' clocks, so an appointment just before the removal could seem to follow it. So could one by a send that ran beside the removal.

**Fix.** The dates matter only once she is named again. `deputy add` now reads her appointments first, and moves the removal's date in her history past the latest. Nodes of every release judge that as before. Reading them in `deputy remove` would have delayed the removal, and missed the send that runs beside it.
