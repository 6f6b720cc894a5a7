# A clock that was put right during an upload misdated the certificate
- Rows: new
- Scripts: mended-clock-misdates-a-replacement
- Tests: TestAClockThatIsSetDuringAnUploadMisdatesNothing
- State: mended
- Cost: one more round trip for an upload of over a minute

Found by a model that tested the fix in wrong-clock-dates-statements.md, which caused it. It began a correction with a clock that was a day slow, and put the clock right during the upload. The record then said that the first version was replaced tomorrow.

The send read its clock's offset at the start, and took it off the wall clock at the end. It now adds monotonic time to the last reading. That alone would miss a sleep, so before the certificate it also asks again if the reading is a minute old, or if the wall clock has stepped. The call runs among the checks whose duration is limited, so it can't make the roll call stale.

Two versions of the test passed without the fix. They set the clock as soon as the send had warned, or had printed its id, and naming the recipients then renewed the reading. The test now waits for the naming.
