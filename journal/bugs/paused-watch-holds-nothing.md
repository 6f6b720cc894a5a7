# A receive by hand ended the overtime of a watch between two tries
- Rows: A12 (a lead)
- Scripts: none
- Tests: TestAWatchKeepsTheDataBetweenItsTries, TestADeliveryThatWaitsForItsHoldersIsTriedBeforeItsHoldEnds
- State: mended
- Cost: a read and a write of the record in each such pause. A delivery whose folder does not answer is held too, and shows as `receiving`

A model gave the lead, and it repeated at once. The holders came back while a watch paused, a `receive` into another folder signed, and the watch's next try found the data gone.

**Cause.** A pause rested on the last try's progress, and held no lock. So the other receive took itself for the home's last.

**Fix.** A delivery that pauses after a passing fault is held like [one that waits for its turn](no-overtime-before-the-first-byte.md). After a failure that needs a person it is not, as before.
