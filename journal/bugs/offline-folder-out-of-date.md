# An offline operator's folder signed by what was out of date
- Rows: none (two finds after the list at bb3da490)
- Scripts: none
- Tests: TestAnOfflineFolderSignsNothingByWhatMayBeOutOfDate
- State: mended
- Cost: such a folder needs one `network update` before it signs offline. While a draft with a new key waits, it signs no invite offline

A model that tested the operator's tools found both on unchanged programs. Every command exited 0.

| How it showed | Cause | Fix |
|---|---|---|
| After `change --new-key` had taken effect, the offline machine removed a gateway and signed an invite. The gateway kept serving, and the invite was dead | The folder could not learn of the epoch, and went on with the former key, though its own draft named another | If no record node answers, and its draft names another root key, it signs nothing |
| A folder that was restored offline added a gateway. That brought back a removed gateway, and the page's former address, whose host can read deliveries | A list is signed whole, and the latest wins | A restored folder signs no list until a quorum or `network update` has told it the present ones |

**Not taken.** Signing with the new key would be as wrong while the draft still waits.

**What is left.** Two copies of the root key that are both in use offline can still undo each other's lists. Neither can know of the other.
