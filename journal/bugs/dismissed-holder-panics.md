# A send crashed just after its handoff
- Rows: none (new with the fix for A17)
- Scripts: none
- Tests: TestAHolderThatIsDismissedAfterTheRollCallDatesNothing
- State: mended
- Cost: none

**Found** by the fault runs, seed 91012: a nil pointer in `Lapses`.

The last roll call that was handed in keeps its copies. One that was dismissed since still said that it was attested, also once its relay's receipt was gone. One of two readers guarded against that.
Now a dismissed copy is attested no more.
