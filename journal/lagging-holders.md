# What the sender does about a holder that lags

## The problem

On 1,000 machines 74 of 300 sends hung ([scale](scale.md)). I found one livelock and fixed it, but did not
trust the fix. The sender judged a relay by five flags and three timers (`behind`, `passed`, `stalls`, `idle`,
`needs`, a lot's `moved` and `direct`), and each had been added for one failure. Two things were wrong in the design:

- The measures were per relay. A relay that reaches half of its peers does well on most of its lots, which hid the one that stood still.
- Blame went to whoever lacked a row. If the first holder passes a row to nobody, its two healthy peers got the spares, and it stayed the favourite entry.

`batonlab far --sites --broken 10` now makes such relays on one machine. With 150 relays and four senders of
100 MB at 50 Mbit/s, the old sender's stretch was 1.48, 1.53, 2.14 and 2.31.

## The design

Each holding has one number, its lag: the age of the oldest thing that it owes. It owes its reservation, each row
that two others have, a copy of each row that only it has, its signature, and its answer to the roll call. A
silent relay needs no rule of its own, since it soon owes something. The lag maps to one scale, and each step includes the earlier ones:

| Health | When | The sender |
|---|---|---|
| behind | lag over three times the usual | gives it no new lot or piece |
| passed | as long as a spare would need, and the end is near | adds a spare, within a budget |
| written off | twice that | sends again the rows that only it has |
| stuck | no gain for 10 s, whatever is usual | feeds it directly or dismisses it, 8 lots at a time |

Only the last step is absolute, and it is what makes a send end. The others are relative, so a stall of every
disk blames nobody. `rescue_test.go` runs these rules against model relays, among them a network in which no relay
reaches another and one in which half never sign.

The roll call follows the same rule. It used to wait up to 10 s for its slowest holder and then give it up. Now a late
holder is marked absent and gets spares, and counts again if it answers first. Holders are also questioned during the last 10 s
of the upload, so that a dead one is replaced while the link is still busy.

## Steps, on that rig

The machine was shared, so only large differences count. From the second row on, the package is 125 MB.

| Change | Stretch of the senders |
|---|---|
| the scale above (100 MB) | 1.32, 1.36, 1.45, 1.47 |
| half as many relays, the nearest holder as entry, flows by the model in [sender-flows](sender-flows.md) | 1.26, 1.60; and 1.23, 1.31, 1.35, 1.54 |
| a relay that failed once has all its lots passed, and the fixes after 270 machines | 1.26, 1.26, 1.29, 1.30 |

In the 1.60 a half-reachable relay had lagged on two lots and got spares for those. It signed for another, and then
missed the roll call, which cost 7 s. That is why one failure now makes a relay a suspect for 30 s.

## What went wrong

- **A liar passed the roll call.** To save time, a holder that was audited in the last 20 s is not audited again.
  `TestLyingHolders/boast` then handed off a lot with two true copies. The liar had left the audited lots out of its
  answer, so nothing failed, and that counted as an audit. It was never committed.
- **270 machines: a median of 2.5.** Nothing hung, but the one-core relays were at 100% and my hedging fed that. A third
  to a half of their output was spares, which had the priority of endangered lots. There were 873,000 polls for
  166,000 puts. And the usual lag was a median of the last 31 catch-ups, which stayed at 10 to 30 s after the jam was over, so dead
  holders were borne that long. Spares now have no priority and at most a quarter of the delivery, polls are 3 s apart until the
  end is near, and the usual lag forgets within 2 s.
- **A late poll is not a late holder.** On a full lossy link polls take seconds. Healthy relays were replaced, and the
  delivery took 3.6 times its size on disk. A relay that takes pieces while its poll is out is now judged as of its last answer.
- **270 machines again: a median of 1.82, and tails of 9 to 18 s.** Under load many holders lagged 3.3 s against a limit of 3.2. Each became a
  suspect, and they used up the budget. Holders that had really died then waited 10 s for a rescue. Now suspicion takes twice the lag, and a silent
  holder's spares need no budget. Some of that lag was probably mine: I had slowed the peers' polls to 3 s, so a holder with a late piece
  did not know who else had it. It now asks them at once.
- **Feeding a broken relay.** A rescue served the holder that lacked least, even one whose puts hung, and the lot took no piece elsewhere meanwhile.
  That cost 5 s at the end of a send. Such a relay is no longer fed.
