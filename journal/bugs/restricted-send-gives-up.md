# A restricted send gave up while one of its relays was away
- Rows: K2
- Scripts: none
- Tests: TestARestrictedSendStopsWaitingForARelayThatHasDrained, TestASendWaitsForAnAllowedRelayThatHasLeft, TestASendWaitsForAnAllowedRelayThatLeftBeforeManyOthers
- State: mended
- Cost: two optional fields in the list of absent relays, and one more call, without which older record nodes still answer

Seed 62103 of the fault runs found it. Two of five allowed relays were down, and the send exited 75 at once, as for a misspelt region.

It judged by the roster alone. Now it also asks the record nodes who has left, and waits for admission if the restriction allows one of those. The fix and its test come from the work that failed CI.

Two gaps were then read, and both repeated on real processes.

| Gap | Fix |
|---|---|
| The nodes name only the last 16 to leave, so on a large network the allowed one was seldom among them | The send asks for those that its restriction allows, of the 1,024 that a node remembers |
| It judged only once. If the relay then drained for good, it waited without end for what a rerun refused at once | It judges again every 10 s until its offer is on record |
