# A clock that was set as a receive began put `collected` after `signed`
- Rows: new
- Tests: TestAClockThatIsSetWhileTheRosterIsReadMisdatesNothing, TestTheLogHasALateDatedKeyBeforeItsReceipt
- State: mended
- Cost: none

A model found it, in a log after a clock had jumped. The first test repeats it on real programs: the recipient's clock is a day slow, and is put right after two record nodes have answered and before the third.

**Cause.** A survey kept each node's time as an offset from this machine's clock, and the caller applied it to the clock as it was later. The key was then dated tomorrow. A send had the same mistake.
The log kept a statement from coming before an edit that it rests on, but did not order a recipient's own statements if their dates differed.

**Fix.** A survey keeps the time that it was told, with the moment at which it heard it, and counts on from there by the monotonic clock.
Earlier releases have put such dates on record, so the log also sorts a key, and a link's use that is dated by it, no later than the receipt. It moves the key and not the receipt, whose date is the record nodes'.
