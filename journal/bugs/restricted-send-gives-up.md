# A restricted send gave up while one of its relays was away
- Rows: K2
- Scripts: none
- Tests: TestASendWaitsForAnAllowedRelayThatHasLeft
- State: partly: the queries of K2 are another matter, and a relay that is not among the last 16 to leave is not waited for
- Cost: two optional fields in the list of absent relays

Seed 62103 of the fault runs found it. Two of five allowed relays were down, and the send exited 75 at once, as for a misspelt region.

It judged by the roster alone. Now it also asks the record nodes who has left, and waits for admission if the restriction allows one of those. The fix and its test come from the work that failed CI.
