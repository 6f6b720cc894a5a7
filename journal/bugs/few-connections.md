# With few connections or open files a transfer stalled
- Rows: C4
- Scripts: router-resumed-send-never-ends, router-32-connections, send-in-turns-stalls, send-ignores-open-file-limit, router-stalls-receive
- Tests: TestScenariosMeetTheirGoals (receive-small-router, resend-small-router)
- State: mended
- Cost: a receive keeps at most 512 connections; a roll call that takes over 4 s to hand in hangs up on its holders

Models that tested transfers found these behind a router that carries 32 connections, and under `ulimit -n 100`.

| Cause | Fix |
|---|---|
| Only an upload looked for a router, and only as a relay went down | The scheduler looks at each review, so receives do too |
| A resumed send's survey left its connections idle, which filled the router | It closes each, and asks again a few at a time if many were silent |
| Holders that had answered the roll call kept the connections that the keepers' calls needed | They are hung up on once those calls take long |
| Early dials ignored the limit on open files | They keep to the number of turns |
| The life of receipts followed the round trip of those holders that were connected just then, and so shrank between turns | It no longer falls below what the quickest holders have shown |

The scenario `resend-small-router` failed at first, since the model's lookup kept connections that the program now closes.
It then refused a first fix for the receipts, which kept the longest round trip ever seen: queues raised that, and receipts of over 25 s counted.
