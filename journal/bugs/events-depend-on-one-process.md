# Events depended on the life of one process
- Rows: C3, and D7 for `watch --once`
- Scripts: once-never-reports-short, repeated-delivered-is-the-last-word, look-by-hand-uses-up-the-hooks-events, second-outage-has-the-first-ones-id, deputy-hears-nothing-of-her-own-delivery, once-overruns-its-timeout
- Tests: TestManyRunsTellTheStoryOfOne, TestEveryHookHearsAllAndEndsWithTheLatest, TestAnOutageHasItsOwnIDAndEndsInAnyFolder, TestADeputysWatchTellsOfADeliveryToWhichSheIsAdded, TestOneRunKeepsItsTimeoutWhileTheNodesHang
- State: mended
- Cost: after a retry, a hook gets all later events of that delivery again. A hook that is used again after a pause gets all that it has missed

A model that played a studio found these. From cron, `short` never came. A hook's last word was `delivered` for a revoked signer. One run by hand took the ingest hook's events. Two outages had one id.

- The start of a passing verdict or an outage was kept in memory. It is now in `spells.1` beside the outbox, and `--once` reports outages too. An event has the verdict that was just found, not the last one told.
- An event superseded only those of its own topic, and the table of topics had gaps. Topics are gone: a retry is followed by all later events of its delivery.
- An event was addressed to this run's hooks. It is now also for each kind that has a cursor, and each program or address keeps its own cursor.
- Outages were numbered within one folder. Their ids now hold their start, and a watch on another folder ends an open one.
- A watch never again read an untrusted delivery that did not name the user, though a deputy may be added later.
- `--once` began its timeout only after the first look had failed, and set no limit on a look.

Naming each cursor after its program alone would have broken the usual repair, in which a wrong address is replaced and gets the waiting events. So a new target starts from the last one's cursor.
Warning of the events that wait for an absent hook would have nagged for ever once a user gives a hook up. Only events from the time when it was in use are warned of.
