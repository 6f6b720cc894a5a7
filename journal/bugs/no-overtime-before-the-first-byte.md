# A receive got no overtime until data came
- Rows: A12
- Scripts: none
- Tests: TestADeliveryThatWaitsBehindOthersOutlastsItsExpiry, TestAReceiveThatWaitsForItsHoldersKeepsTheData
- State: mended
- Cost: a delivery that waits for its turn shows as `receiving`, and takes a read and a write of its record every 10 minutes. A receive that is refused within 30 minutes of the release can delay that by 30 minutes

A model found the first by reading the watch. One that tested the commands under load saw the second. Both repeated at the first try.

| It showed as | Cause | Fix |
|---|---|---|
| A delivery expired while it waited behind a long download: in a watch, with `--once`, and in the page's queue. `receive` takes one delivery, and has no queue | only a running receive signed progress | `recipient.Hold` signs for one that waits, with no key collected. It does so after 5 s, or at once if the release is near |
| A receive that began seconds before the end of `--keep` or `--expires` exited 3 | the first progress waited for an advance, or for a search to find the holders silent, which took over 12 s | if the release may come within a patience, it signs as soon as it has read the record |

The record nodes' rules are as they were, so earlier nodes honour both.
A recipient whose state is `failed` signs that failure again with its old date, so that no hook is told twice. A delivery in the pause after a failure that needs a person is not held, as before.

The first fix judged by the first record node's view, on which a receive begins. That has no times until the nodes have merged their stamps, so every fresh term seemed near. It now takes the quorum's.

**Not taken.** Signing at once in every receive would put each mistyped command on record. Holding only those whose end is near would miss a term that the sender shortens.

**What no fix can give.** A receive that starts within its first two calls of the release comes too late, and exits 3.

A model that tried the fix found a gap. A queued delivery joined its home's other receives only if `--keep` was short, so past `--expires` a receive by hand ended its hold. It now joins them whenever the release is near.
Only 16 queued deliveries of a process did that, which was [another bug](long-queue-loses-overtime.md).
