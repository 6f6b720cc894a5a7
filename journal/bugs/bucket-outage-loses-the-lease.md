# Data was deleted under a receive that waited for its bucket
- Rows: none (a new find)
- Scripts: bucket-outage-loses-the-lease
- Tests: none
- State: mended
- Cost: none

A model let `--expires` pass during a receive, and then had the server answer 503 for longer than a lease. The delivery was deleted, and the receive exited with 3.

**Cause.** A lease was renewed only after progress, or during a wait for a holder or for a folder's lock. Long listings and copies renewed nothing either.

**Fix.** A receive into a bucket renews for as long as it runs, since it has no idle state but those waits. The sender still sees it as stalled, and the three days still bound it.
