# A cancel of a delivered one left no trace
- Rows: T2
- Scripts: none
- Tests: TestASendersPageSaysWhatIsSoAndAsksFirst/the_data_of_a_delivered_one
- State: mended
- Cost: none

The test failed now and then in CI, and a model that read the code for the list of bugs named the cause.

`cancelled` turned false once a delivered delivery was released, to hide a cancel that came after the release. But `cancel` writes
nothing once it sees a release, so every cancel on record was made before its sender knew of one. The page said "It was cancelled"
only if it read the record in the moment between the cancel and the votes.

`cancelled` is now true whenever a cancel is on record and the delivery had not expired. The test waits for the release before it looks,
so it fails every time without the fix.
