# A query on the page could outlast its 15 s
- Rows: K2, X8
- Scripts: none
- Tests: TestAVerdictComesInTimeThoughItFirstWaitsForTheRecordNodes, TestTheStepsOfAQueryShareItsTime, TestOnlyAnOutageGivesAQueryTheRelaysTimeBesides
- State: mended
- Cost: after an outage of the record nodes, a verdict has only the rest of the 11 s, and so is more often `unknown`

The fault runs showed it, and their checker then allowed the page 24 s. The page gave a query 11 s without progress, and each new step counted as progress.

It now has the commands' one deadline, and the checker's allowance for it is gone. A Go program keeps the allowance, since it sets its own timeout, and that is for each step.
