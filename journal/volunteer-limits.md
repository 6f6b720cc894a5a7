# A monthly limit and hours

## The problem

Repair at 5% churn an hour moves every stored byte in and out 37 times a month. A relay of 300 GB so costs about 30 TB,
and had only a limit on its rate. A volunteer with a 1 TB plan, or one who wants the link for herself by day, could not join.

## What a month is

| Option | For | Against |
|---|---|---|
| The calendar month | simple | Bills begin on any day. Every capped relay runs out late in the month and returns on the 1st: a mass departure of our own making. |
| A billing day that the volunteer gives | exact | One more setting, and the same wave for each provider. |
| 31 days of running time | needs no clock | A machine that is off half of the time gets half of its allowance. |
| **Any 31 days in a row**, as 32 daily sums | holds for every bill, and comes back a day at a time | up to 3% of the limit goes unused |

The daily sums also gave the hysteresis for nothing. My first sketch had a threshold for waking and a timer against flapping.
But the allowance only grows at midnight, so a relay that has left simply looks again then.

## Whose clock

A clock that is set forward by a month would renew the allowance. So the ledger's time only moves by the steady clock, or to the
middle of 2f+1 record nodes' answers. Bytes that are spent before an answer, or after the machine has slept, are "undated": they count in full, and
get their day once the time is known. Dating them by the lagging clock would have let them lapse early.

Hours go by the same time, in the machine's zone. After a jump of the wall clock the first version fell back on that clock until the next answer,
which is just when it is wrong. It now keeps to the steady clock.

A crash must not give bytes back, so they are written down before they are spent, a 500th of the limit at a time.

## What the network counts

A field in the roster for the limit was my first plan. It is needless: admission already bounds a relay's space by what a third of its uplink can repair, so a capped
relay declares the uplink that it can keep up all month. The arithmetic leaves it at 90% of its limit on a full network.

Hours do need a field. A relay that declares ten 24ths of its space still brings all of that at night and nothing by day, and
what was admitted at night must fit at noon. Admission takes the leanest hour. Choosing that hour by heads would have counted one huge relay
that is away when few others are; it goes by the believed sizes.

## Leaving

Making a drain reversible would have touched the machine, the roster and the keepers. A shift is simply one run of the relay, and a drained
run ends. The next has a new boot id, so it counts again only after a fresh record and an audit, as after any restart.

A relay stops at its limit or its hour even if it is some lot's last holder. The volunteer is in control, the lot stays on the disk, and it costs only time.
Recipients could eat the reserve during the drain, so a relay that leaves for its limit serves only relays.
