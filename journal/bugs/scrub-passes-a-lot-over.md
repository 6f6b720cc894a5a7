# The scrub could leave a lot unread for days
- Rows: X16
- Scripts: none
- Tests: TestAScrubReadsAnyStoreWithinItsPeriod, TestAScrubGoesOnWhereItStopped, TestARelayThatRestartsFourTimesADayScrubsEveryLot
- State: mended
- Cost: a small file in the relay's folder, written up to 96 times a day; after a stop or a rest the disk is read faster until the scrub has caught up

Found by a model that read the code. Each pass had a new random order, so a lot could come first on one day and last on the next. Every start and every shift began a new pass, so a relay with hours never finished one.
With four restarts a day, 20 of 30 damaged lots were unseen after a day and a half. And no pass read faster than 64 MiB/s, which is 5.8 TB a day.

Each lot now has one of 95 turns of 15 minutes, by a hash, and the relay notes the last turn that it has done. The cap grows with the store, so only the disk bounds it. That part has only a test of its arithmetic: no store of that size was run.

The first script passed on the old program, since healing one lot reads its whole stripe and so found the rest. The test spoils one lot in each of 30 deliveries.
