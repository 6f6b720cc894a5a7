# Keepers order needless repairs after a relay has lost the same lots twice
- Rows: new
- Scripts: repair-orders-go-on-after-an-old-disk
- Tests: none
- State: open. It ends by itself after an hour, and no data is at risk
- Cost: none

Found by a model that tested the recovery of nodes. Relays came back from old copies of their folders, one of them twice. Every lot soon had three copies again, but keepers went on ordering repairs, and once `backlog` stayed above zero.

We ran the script for longer. It had 50 orders in its usual 12 s, and none in the 12 s after a further 73 minutes of the network's time.
That fits a rule of the keepers, though we did not trace it. A holder that gives up a lot for the second time forfeits it for an hour, so that it can't dodge audits by dropping lots and claiming them again. The relay that gets the order knows nothing of that, counts three copies, and drops the order.

No fix was built. Without the forfeit, such a holder could put repair off for ever. Keepers could name the holder as they name one that refuses downloads, but `status` would then blame it for refusals.
