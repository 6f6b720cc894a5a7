# Eager or lazy repair

Repair is the largest traffic in the network. Eager repair mends a lot that is one copy short, after
a grace of 2 minutes. Lazy repair waits until one copy is left, and then makes two.

Both ran in the simulator on the peak load: 2,000 relays, 300 deliveries, 8 hours, seed 1, one run
each. Commit `34060ed` has the loser: `batonlab sim --for 8h --outages=false --variant lazy`. It was
not built into the daemons.

| | Eager | Lazy |
|---|---|---|
| Repair traffic | 180 Gbit/s | 91 Gbit/s |
| Stored | 1.49 PB | 1.32 PB |
| Copies that endangered lots wait for, mean | 11 | 1,242 |
| Lots that lost every copy and were rebuilt | 12 | 875 |
| Most lots of one stripe without a copy; 7 is a loss | 1 | 2 |
| Senders' stretch, median and worst of 7 | 1.098, 1.115 | 1.147, 1.216 |
| Recipients' stretch, worst of about 30 | 1.000 | 1.045 |

The saving is flattered: every lot starts with three copies, so lazy repair has little to do in the
first hours. Relays leave for good, so waiting never brings a copy back. In the long run a lazy lot
has 2.4 copies on average against 3, which by arithmetic saves a fifth of the traffic.

Eager wins. Lazy repair lost whole lots 70 times as often, and a rebuild reads 64 lots. All its
repair is urgent, so it goes ahead of users. On 500 relays, with a tenth of them vanishing at once,
it came within two lots of losing a delivery. And it breaks the promise that any k - 1 holders may go.
