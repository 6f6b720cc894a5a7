# A merge that waited for its turn got no overtime
- Rows: A12
- Scripts: none
- Tests: TestAMergeThatWaitsForItsTurnOutlastsTheExpiry, TestAMergeThatWaitsForItsTurnRenewsItsHold
- State: mended
- Cost: a receive that waits for a folder's lock can hold off the release by 72 hours

A model that tested receives found it. Two merges into one folder take turns. The second had every byte, but signed nothing while it waited, so the delivery expired and it exited 3.
Progress was renewed only for an advance, or a wait for holders. A wait for that lock now counts too, and shows as a stall.
