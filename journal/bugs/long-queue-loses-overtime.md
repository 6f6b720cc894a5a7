# A receive by hand ended the overtime in a long queue
- Rows: A12
- Scripts: none
- Tests: TestOneDownloadEndsNoOthersLease
- State: mended; [a lease](../lease.md) has since replaced the locks and marks that are described here
- Cost: while over 16 deliveries wait in one watch or page, any receipt from that home takes one more statement, and can delay its release by 30 minutes

A model found it by reading, and the script showed it at the first try: of 20 queued deliveries that were also received by hand, four were deleted before their turn.
A receive leaves the hold on the release to others only if it sees their lock on the delivery. A queued one took no lock in three cases.

| No lock | Fix |
|---|---|
| beyond the first 16 of a process, to spare its open files | those share one lock for the home, which a receive takes to stand for any delivery |
| in its first 5 s, with `--keep 0` (`EARLY=1` in the script) | it locks before its first call |
| until the release was near, which it noticed up to 10 minutes after the sender had shortened a term (by reading) | it locks whatever the terms |

**Not taken.** A lock for each delivery runs out of open files. Locks on ranges of one file need code for each system. A mark in each delivery's folder would be exact, but stays after a kill.
