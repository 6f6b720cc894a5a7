# With a slow clock, the later copy of a relay stopped the running one
- Rows: new
- Scripts: slow-clock-lets-a-stale-twin-win
- Tests: TestTheLaterTwinStopsWhateverItsClockSays, TestADelayNeverStopsTheEarlierTwin
- State: mended
- Cost: one optional field in the twins' call

Found by a model that started an old copy of a relay's folder under a slow clock. The relay that had the lots exited, and the copy took its place.

The two compared start times, each by its own date. They now compare how long each has run. Dates remain for a twin of an earlier version, and for ages within half a second. Ages alone would not do there: a caller's age is stale by the call's delay, so two that start together and call each other could both find themselves the younger, and both stop.

That half second then failed CI, when the script's two copies started within it. Now each copy measures its own age after it has heard the other's, and stops only if it is still the younger, which no delay can cause. If three calls decide nothing, they go by dates. The Go test's case of a stale age can no longer arise, and the test of delays takes its place.
