# A watch that began offline hid an expiry
- Rows: new
- Scripts: watch-begun-offline-hides-an-expiry
- Tests: TestAWatchThatBeginsOfflineTellsOfAnExpiry
- State: mended. A cancel has no date, so one from before the first look still gives no event
- Cost: none

A model that tested the clients found it. A waiting delivery expired before the watch's first successful look, and gave neither files nor an event.

At that look, the watch took all that had ended for its past, unless it was handed off after the watch's start. It now also compares that start with the delivery's end.
The script restarts the watch. One that kept running had the same gap for a second reason: it knew only an earlier run's start, and not its own.
