# A lost middle relay held a send up for half a minute
- Rows: none
- Scripts: none
- Tests: TestScenariosMeetTheirGoals (send-lost-middles)
- State: mended
- Cost: a few more pings to outbound-only peers

A model found it in the slowest sends of `fleet-1000`. An outbound-only holder answered pings through its other middle relay, so it was not down.
But its word counts only on the home connection, which was closed after 30 s of silence.

A flow to such a peer is now closed if it leaves a ping unanswered for 2 s while the peer is heard on another. Direct flows share one fate, and are left alone.
