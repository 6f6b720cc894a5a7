# k copies alone, or cached copies for a crowd

## The problem

Forty recipients fetch one delivery at once, from k copies of each lot. Would more copies shorten their wait?
[The first round](peak.md) said no by arithmetic, and built nothing.

## What was built

Commit `9538040`, which the next one takes back. For ten recipients or more, the sender asks at the handoff for two
more copies of every data lot. They go to the relays that hold least for their uplink. Those pull from the holders, sign,
and announce the lots to the keepers, where recipients find them. The sender waits half a second at most, and
no promise rests on the copies. On 12 relays, `baton custody` then counted 338 copies: 3 of 70 lots, and 2 more of 64.

It is the kindest simple form. The copies are in place before the crowd comes, so filling them costs it nothing.

## The result

`batonlab peak`, against the parent commit `e758eb0`, in turns on an idle 32-core VM. Seeds 11, 12 and 13:

| | k copies | Cached copies |
|---|---|---|
| The 40, median stretch | 1.023, 1.027, 1.019 | 1.025, 1.019, 1.019 |
| The 40, worst | 1.066, 1.051, 1.041 | 1.060, 1.042, 1.047 |
| All recipients, worst | 1.066, 1.053, 1.047 | 1.060, 1.058, 1.048 |
| That delivery's sender | 1.139, 1.134, 1.127 | 1.174, 1.150, 1.148 |
| Uplink used by 200 Mbit/s relays | 75%, 74%, 73% | 69%, 60%, 65% |
| Uplink used by 1,000 Mbit/s relays | 76%, 69%, 72% | 83%, 80%, 79% |
| Disk for that delivery, by arithmetic | 3.28 | 5.28 |

The copies were used: load moved from slow relays to fast ones. But the crowd's wait did not change by more than one seed
differs from another. With k copies a recipient's link already stood idle for only 0.01 s in mid-transfer, on average, and
that is all that more sources can mend. What it loses is at the start and the end.

The sender lost 0.3 to 0.7 s on every seed, most likely since the pulls compete with its certificate.

## The choice

k copies alone. A lot is a column, so one stripe's data is already in 192 places. The cache would cost 61% more
disk, outside what admission reserved, and only a release deletes a signed lot.

Balance matters far more than copies. Earlier that day, placement gave slow relays too many lots, and the
200 Mbit/s relays ran 87 to 98% full while the gigabit ones had a third to spare. The worst recipient was then at 1.31 and 1.46,
on a busier host. It was placement that was changed.

## Not measured

- Copies *near* the recipients. The peak's links have no delay.
- A large network of slow relays. By arithmetic, 192 holders at 100 Mbit/s feed 40 recipients at 480 Mbit/s each, and
  a package of one stripe has fewer holders than that. A cache would help there.
