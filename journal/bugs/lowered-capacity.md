# A relay stays above a lowered capacity
- Rows: new
- Scripts: none
- Tests: TestARelayKeepsItsLotsAboveALoweredCapacityAndSetSaysSo
- State: partly: `relay set` and the manual now say so, but the relay still shrinks only as deliveries end
- Cost: none

Found by a model that tested the operator's steps. A relay with 12 MB was given 2 MB, and an hour later still held 12, with no word of that from `set` or `doctor`.

It has signed for those lots, and may drop one only once k others have it. Keepers make no further copy while the relay counts, and a drain is all or nothing. No drain of a part was built, and the test pins this limit.
