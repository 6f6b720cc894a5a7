# Stripes of 64+6 or 128+8

Parity is most of a sender's stretch: 9.4% at 64+6, and 6.3% at 128+8.

Both ran in the simulator on the peak load (2,000 relays, 8 hours, seed 1, one run each). Commit
`34060ed` has the loser: `batonlab sim --for 8h --outages=false --variant 128+8`. Both also ran
twice on real processes, 1 GB through 8 relays, with `fullData, fullParity` in
`internal/core/geometry/plan.go` changed and nothing else. The machine was too loaded to time them.

| | 64+6 | 128+8 | From |
|---|---|---|---|
| Bytes sent for 1 GB | 1.097 GB | 1.066 GB | real |
| Sender's peak memory | 187, 205 MiB | 327, 335 MiB | real |
| Sender's CPU | 4.0, 4.9 s | 4.3, 4.3 s | real |
| Senders' stretch, median of 7 | 1.098 | 1.066 | simulator |
| Stored | 1.49 PB | 1.45 PB | simulator |
| Repair traffic | 180 Gbit/s | 174 Gbit/s | simulator |
| Copies repaired | 2.67 million | 3.02 million | simulator |
| Loss of 6 TB in 7 days, mending in an hour | 3.6e-10 | 8.3e-13 | formula |
| Loss when 10%, 20%, 30% vanish at once | 4e-10, 6e-4, 0.63 | 5e-12, 3e-4, 0.88 | formula |
| Read to rebuild one lot | 17 GB | 34 GB | arithmetic |
| Copies in a stripe | 210 | 408 | arithmetic |

On 2,000 relays 128+8 is 3% quicker for senders and no less safe. It loses on smaller networks. On
500 relays with 75 deliveries its backlog grew to 163,000 copies in five and a half hours with no
outage, while 64+6 stayed between 19,000 and 36,000. A stripe of 408 copies needs nearly every
relay, slow ones too, so the weights stop working. That run came before busy relays could refuse,
and was not repeated.

64+6 stays, by a narrow margin: it meets the goal of 1.15, works on networks half the size, and
leaves the sender 130 MiB more of its 512 MB. The geometry is in the offer, so a large network could
use 128+8 for large packages without a new format.
