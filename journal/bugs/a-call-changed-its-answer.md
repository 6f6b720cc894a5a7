# A call changed its answer, and an earlier receive of a lost delivery never ended
- Rows: new
- Scripts: old-receive-of-a-lost-delivery-waits
- Tests: TestWhoIsAway
- State: mended
- Cost: none

Found by a model that upgraded a network in the changelog's order, with users last. Every lot was gone and every relay up. The receive of da7122e, which had exited 4 in four seconds, still waited after 100.

**Cause.** The fix of C1 had the record nodes name the relays that are away, and gave that list under the path that had answered with a time. The released program took each answer that it could not decode for "a relay may return".

**Fix.** That path gives the time again. New programs ask for the list under the path that already took a filter, which deletes their special case for an empty one.
No other call of da7122e has changed its types, by a comparison of the two tables.
