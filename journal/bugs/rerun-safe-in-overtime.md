# A repeated send said "safe" of a delivery past its expiry
- Rows: none (found in this round)
- Scripts: none
- Tests: TestNothingIsPromisedOfAnExpiredDeliveryThatADownloadKeeps
- State: mended
- Cost: a rerun of a delivery that expires asks the record nodes for the time

**Found** by a model that tested the overtime. One recipient's download held off the release. A rerun for the other's sake exited 0, and the data went seconds later.

**Cause.** A rerun began anew only once the release was on record.

**Fix.** It does so too once the expiry has passed by the record nodes' clocks, after any new terms of the command are applied. The old delivery stays for its download.
