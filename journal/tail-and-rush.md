# A send's last seconds, and a rush of small sends

**The idle end of a send is explained, and no shorter: every rule that I tried for it lost. In a rush, sends now wait about a quarter less.** Both goals are missed.
A model ran and read all of this. Figures are of the seeded host unless marked as real.

## The idle end

The **tail** here runs from when the sender has under 0.1 s left to put, until it may go. I printed the state of every copy four times a second meanwhile.

### Where it goes

The main job at commit 787c35a3, on 150 real machines, by the sender's log and its line:

| Seconds | For |
|---|---|
| about 4.5 | The last rows spread. A holder of 15 lots had vanished, and its lots were copied meanwhile |
| 0.6 | The certificate |
| 4.1 | A holder of 19 lots was killed just before the certificate was on record. Its lots were copied, and the keepers told again |

That job loses a holder every 7 to 9 s, ten times as often as the true one. The promise does not let a sender go on a copy that it knows to be gone.
A spare that I traced needed ten round trips: three to reach the other holders, and the rest for 9 MB on over 50 new flows. So little is left to gain there.

With no fault the model's tail is 2.9 s, of which 0.6 is the certificate. Real processes had 2.3 s at 160 Mbit/s, and 1.5 to 1.8 at 1 Gbit/s among equal relays.
Most copies are whole a second after the line falls idle. **The rest have one piece on a far flow that has carried nothing yet**, and needs 1.4 s for it. That happens in two ways:

- A lot's rows went by way of its outbound-only holder. Its last two don't wait for that, and take the direct path.
- A lot's last row enters at another holder than the earlier ones.

### What lost

The scenario is `send-main-job` with 3 GB. Cells are mean tails in seconds.

| Tried | No fault, seeds 1 to 8 | Verdict |
|---|---|---|
| Nothing | 2.94 | |
| The last eight rows take the direct path, to warm it | 2.77 for 2.89, on six seeds | noise |
| That, and an idle sender feeds rows that are 0.5 s late | 2.65 for 2.89, and 0.3% more bytes | The sender's flows to those holders are cold too |
| A: the last rows keep the detour, if earlier rows took it | 2.61 | see below |
| A, and feeding after 0.3 s | 2.55, and 0.4% more bytes | no |
| A, and the last three rows enter only where most did | 2.22 | not tried under faults; see the next row |
| A, and the last four only where three did | 2.35 | `send-crawling-entries` rose from 27.7 to 29.5 s: a crawling put could not move |
| A, and that as a preference which a late put escapes | 2.43 | There 28.2 s. Too little for another rule |

**A won in the model, and lost on real processes.** With twice the churn, on fresh seeds 101 to 110, it gave 2.97 s for 3.35.
But `batonlab far --link 1Gbit --sites --relays 120 --outbound 60 --uplink 200Mbit --size 2GB` gave 2.22 and 2.33 s with it, and 1.54 and 1.79 without, in turns. That machine lost up to a quarter of its CPU, and a third pair was cut off.
I did not find why they differ. The commit was "Keep a send's last rows on the flows that have gathered speed".

**B: connect to all holders 10 s before the end.** The roll call needs the last stripe's roots, so it begins only 1.3 s before the line ends. A quarter of the holders have no connection by then, and one that has left is found late.
On seeds 1 to 12 with twice the churn, B gave 2.52 s for 2.77, together with spares for a holder that misses a ping after its receipt. Alone, on seeds 101 to 110, it gave 3.35 for 2.97, and was worse on eight.
My guess is that those connections are taken from the flows. Neither failure in the real run was of the kind that it finds. The commit was "Call every holder ten seconds before a send ends". I did not try it at 20 GB, where holders stay unconnected for longer.

### What stands in the way

A piece is passed on only once it is whole and checked. So the last one needs a put, one or two far hops, a receipt and the certificate: about 1.5 s on warm flows (reasoned). Each holder that fails meanwhile adds 2 to 4 s.

## The rush

`send-rush` models the real run of 240 small sends among 120 relays of 8, 30 and 100 Mbit/s. On seed 1 it ended after about 80 s; the real one took 71.

| Uplinks in use, at second | Reachable: 8 | 30 | 100 Mbit/s | Outbound-only: 8 | 30 | 100 |
|---|---|---|---|---|---|---|
| 10 | 85% | 100% | 98% | 15% | 45% | 29% |
| 30 | 100% | 100% | 45% | 20% | 35% | 16% |
| 50 | 99% | 90% | 17% | 14% | 26% | 9% |

**The slow reachable relays are full, and half of the network idles.** Pieces enter at reachable holders. A small package has three or four rows, and the last two never waited for an outbound-only holder, so most pieces left their entry twice.
Relays sent 10.4 GB, of which 8.4 were pieces. A send gave spares to 11 copies.

`send-rush-small` has 140 sends and 70 relays. These are the waits on seed 1, in seconds.

| Tried | Mean | 90% | Last | Verdict |
|---|---|---|---|---|
| Nothing | 35.0 | 58.5 | 79.3 | |
| A holder does not pull from a fellow with a third of another's uplink | 36.4 | 64.0 | 86.8 | |
| Every row waits up to 6 s for the outbound-only holder | 30.7 | 50.7 | 62.6 | It would hold up sends on a quiet network |
| Puts always may go through middle relays | 25.2 | 41.1 | 57.1 | It would load those in every long send too |
| Both of those | 22.4 | 36.4 | 43.8 | |
| Such puts when the peers' pongs differ | 34.8 | 60.4 | 75.7 | |
| Such puts for a lot whose reachable holder gives no credit | 30.6 | 50.4 | 63.8 | |
| Such puts for 10 s after any holder gave none | 28.3 | 44.7 | 59.5 | One liar could start it |
| Such puts for 10 s after a sixteenth gave none | 29.7 | 46.9 | 57.1 | |
| **That, and a holder waits 6 s while its own uplink is full** | 26.2 | 41.0 | 54.0 | **kept** |
| That, and no row is offered to a holder with a third of another's uplink | 22.1 | 34.1 | 47.0 | Worth another try. It stops a crawling put from moving, as above |
| That as the scheduler's preference, three ways | 26.2; 50.5; 42.9 | | 56; 1,443; 557 | No gain, or some sends stood still |

The kept rules act only where relays are full. On fresh seeds, with later rules for builders on both sides:

| `send-rush-small`: mean, 90%, last | Before | After |
|---|---|---|
| Seed 101 | 53.1, 83.1, 106.9 | 43.3, 67.1, 77.5 |
| Seed 102 | 50.4, 81.8, 93.5 | 36.7, 53.8, 71.2 |
| Seed 103 | 40.8, 65.4, 89.5 | 31.4, 51.3, 68.1 |

Relays sent 0 to 5% more in all, and stored as much. The median send moved 34 to 35% beyond its package, for 36 to 43%.

| `crush-small`, seeds 101 to 104, means of the seeds' figures | Before | After |
|---|---|---|
| Seconds after a send's 99th percent: median, 90% | 4.8, 11.2 | 4.1, 7.0 |
| Short sends' stretch: median, worst | 1.52, 1.97 | 1.46, 1.74 |
| Short receives' | 1.052, 1.30 | 1.055, 1.20 |

Rules A and B were still in all these runs, except in the "before" of `crush-small`. On its seeds 1 to 6 with A and B on both sides, a near variant of the kept rules gave 3.9 s for 4.4, and a median stretch of 1.51 for 1.48.
**None of this has run on real processes.** If the gain holds there, the rush takes about 2.1 times what its copies need, for 2.8.

### What stands in the way

With the kept rules the relays of 8 and 30 Mbit/s are 80 to 100% busy, of both kinds. Those of 100 Mbit/s are at 50% if reachable, and 16% if not.
Each relay gets about as many lots of a small package, whatever its line. That is [on purpose](pool-by-uplink.md): a relay that overstates its uplink must not win more lots.
