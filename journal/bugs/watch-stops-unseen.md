# An unattended watch stopped receiving
- Rows: C8, D1
- Scripts: hung-share-silences-watch, unread-output-stops-watch, watch-leaks-connections, cancelled-delivery-blocks-the-next
- Tests: TestAWatchKeepsTheDataBetweenItsTries, TestOnceWaitsForRecordNodesThatRestart, TestADeliveryThatWaitsForItsHoldersIsTriedBeforeItsHoldEnds, TestAWatchKeepsPartialDataOnlyWhileItsDeliveryMayReturn
- State: mended
- Cost: a record node that is slower than the quorum learns of a transfer's last statement from its peers

A model that tested `watch`, hooks and JSON found these.

| It showed as | Cause | Fix |
|---|---|---|
| A share that hung silenced it, and SIGTERM did not end it | the folder was touched outside any timeout | every use goes through `watch.Folder`, which limits it |
| A full pipe on standard output stopped it | events were printed from its only loop | they are printed in the background, and none is dropped |
| It ran out of descriptors | calls that outlived a transfer went back to its pool | closing an account shuts its connections, also for `Client.Close` |
| A cancelled download filled the disk for good | partial data was only named | it is deleted once the delivery is over. While the user is only revoked it stays, since a mistaken `revoke` would cost terabytes |
| `--once` exited 75 at once in an outage | it looked once | it looks again until its timeout |
| The data expired while its holders rested, where a `receive` would have kept it | a try holds off the release for 30 minutes, and the pause grew to an hour | after passing trouble it is at most ten minutes, however far apart the looks are. A delivery that waits behind another's long download still has no hold |
