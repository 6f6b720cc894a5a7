# A call changed its answer, and an earlier receive of a lost delivery never ended
- Rows: new
- Tests: TestWhoIsAway
- State: mended
- Cost: none

Found by a model that upgraded a network in the changelog's order, with users last. Every lot was gone and every relay up. The receive of da7122e, which had exited 4 in four seconds, still waited after 100.

**Cause.** The fix of C1 had the record nodes name the relays that are away, and gave that list under the path that had answered with a time. The released program took each answer that it could not decode for "a relay may return".

**Fix.** That path gives the time again. New programs ask for the list under the path that already took a filter, which deletes their special case for an empty one.
Since the [code for old programs](../old-programs.md) was deleted, the old path answers that the caller must upgrade.
No other call of da7122e has changed its types, by a comparison of the two tables.

**The script then failed once in CI**, and 24 runs on starved cores all passed: the cause was a quick machine. A node's list of absences begins at its first start, in milliseconds, and a handoff's time is in whole seconds.
A delivery that was handed off in the network's first second so seemed older than the list, and a receive of any version could not rule out a relay that was away. Starts that were aimed at tenths of a second showed it in 3 of 10. The list now begins at a whole second.
