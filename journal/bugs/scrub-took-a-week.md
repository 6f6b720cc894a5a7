# A relay in use scrubbed its store weekly, not daily
- Rows: X16
- Scripts: none
- Tests: TestAScrubKeepsItsPaceWhileTheStoreIsInUse
- State: mended
- Cost: a full store in use is read six times as fast: by reasoning, 30% of a spinning disk's time for 4 TB in place of 5%, and 7% for 1 TB

**Found** by a model that listed the manual's contradictions. One page said "daily", another "up to a week". The first answer was to change the former.

**Cause.** The scrub went six times as slowly while any piece was served or written, to spare spinning disks. A relay on a live network is nearly always in use, so a damaged copy counted for up to a week. The time of the reads came on top.

**Fix.** The special case is gone, and a read's time counts toward its pause. The ceiling of 64 MiB/s stays. Admission uses 5 TB of a relay only if its uplink is over a gigabit.

The first test passed without the fix, since a rebuild of the missing parity lot read the damaged one.
