# A full network loses deliveries if churn stays doubled for two days
- Rows: A16
- Scripts: none; the simulation takes about half an hour
- Tests: none
- State: open
- Cost: none

Listed by a model that read the journal, as a risk: after one day repair was far behind, and nothing was lost. We ran the same scenario for three days, once each, and it is a loss.

`batonlab sim --history 30d --doubles-at 2h --for 74h --outages=false --relays 200 --deliveries 38 --largest 0 --coarse 4 --tick 1m`

| Run | Promised at first | Lost | Most lots that a stripe lacked |
|---|---|---|---|
| `--seed 9201` | 200 TB | 6 deliveries, the first in hour 48 | 8 |
| `--seed 7003 --outbound 0.5` | 144 TB | none | 5 |
| `--seed 9201`, in a trial build with `LongestLife` at 24 hours | 200 TB | stopped in hour 20, since it admitted the same | 3 |
| The same at 14 hours | 165 TB | none | 2 |

The cause is the load. Seed 9201 has promised 140 to 175% of what its relays can bear at the doubled churn. What is handed off stays, and few deliveries end in two days. So tens of thousands of copies stay short until rebuilds take the links.

Admitting a sixth less removed the loss on this seed. We did not adopt that. It is one run, with other deliveries. A cap of 14 hours would more than halve what a steady network takes, and a sixth less everywhere is below the peak load among 2,000 relays.
The next thing to try is that margin on several seeds, and only where uplinks and not disks set the limit.
