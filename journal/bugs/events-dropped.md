# A hook never got an event
- Rows: B11
- Scripts: event-deleted-on-read-error, full-disk-silences-hooks, upgraded-watch-misses-expired
- Tests: TestAWarningShowsOnlyAWebhooksHost, TestEventsThatWaitAreNotDroppedUnsaidWhenTheFolderChanges, TestInheritedEventsTakeTheirPlaceByAge, TestAPostThatAKillCutShortIsFinished, TestAnOldEventOutlastsALongAbsenceOfItsHook, TestABadRedirectShowsNoSecret, TestTheLastEventOfADeliveryIsTrue
- State: mended
- Cost: a watch reads one small file for each event that it has ever told, at its start; a hook that always fails on an event gets it for ever

Models that tested hooks, guards and upgrades found these.

| It showed as | Cause | Fix |
|---|---|---|
| An event was deleted when the process had no descriptors; an unlisted queue counted as drained | every step read the queue from the disk, and took any error for absence | the queue is read once and kept in memory; only a file that is gone or damaged is given up |
| With the home's disk full, nobody was told anything | an event had to be written before it was told | it is told from memory, and noted as posted only once it is stored or taken |
| Another `--out` left events behind | an outbox belongs to a folder | a watch takes over those of a closed outbox with the same senders and hooks, and warns of others, which may be another program's |
| A delivery from which the user was revoked at the first look was never told of | the past was for good | it is excused only while the user is revoked |
| An upgraded watch missed what had expired | the past was drawn at its first new run | what was handed off since the outbox was made is no past, unless the user has received it |
| Events were dropped after a week by their files' times (a lead) | a bound on the queue | none is dropped; an event takes about 1 kB |

The first fix left "unblocked" before "blocked": a command that could not be started counted as failed, so later events passed it. It now counts as away.
A redirect with a malformed address put the webhook's secret into a warning (a lead); the webhook now uses no `http.Client`, whose errors quote addresses.
Events that were taken over went behind the outbox's own, also if they were older (a lead). They are now taken over before any is told, and the queue that has waited longer goes first.
