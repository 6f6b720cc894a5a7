# With few connections or open files a transfer stalled
- Rows: C4
- Scripts: router-resumed-send-never-ends, router-32-connections, send-in-turns-stalls, send-ignores-open-file-limit, router-stalls-receive
- Tests: TestScenariosMeetTheirGoals (receive-small-router, receive-fast-small-router, resend-small-router)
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

## A fast receive never looked

`router-stalls-receive` later failed once in a full CI run, and passed its next ten. The script limits the receive to 40 Mbit/s, so some holder is nearly always sending. With no limit, 16 of 16 receives of 34 MB stood still until their `--timeout 12s`, also at e5ca74cd.

A router counts as found only if an open connection was heard 4 s after the dials that hang. Once the open holders had given all that they had, nobody pinged them, so nothing was heard until they were closed as idle, after 30 s. The scheduler now pings one of them.

| Among 80 relays, behind a router of 32 connections or, in some real runs, 26 | Before | After |
|---|---|---|
| Real processes, 34 MB | stopped by the timeout | 4.3 to 7.6 s in 54 receives; 10.6 and 15 s in two |
| `batonlab seeded receive-fast-small-router --seeds 40` | 31 fail, and 8 take 34 to 74 s | all end within 19 s |

The two slow ones stood still at the file list, as the run in CI did. Only that lot's few holders are dialled then, which is too few to tell a router from dead relays, so the search begins only when the receive tries to rebuild the lot. I left that: a lower threshold would narrow a receive to a few connections whenever most holders have died. No tester has tried this change. [A later fix](../chance-failures-in-scripts-and-units.md#a-receive-that-stood-still-behind-a-small-router) shortens that wait without a lower threshold.

