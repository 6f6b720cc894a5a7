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

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

A relay works in shifts, each with a new boot id. It drains before a shift ends, and then rests: it keeps its lots and
answers only its operator. `internal/core/allowance` has the rules.

| | `--monthly-limit` | `--hours` |
|---|---|---|
| It declares as its uplink | no more than the limit over 31 days | its hours' share of it |
| It takes no lots | while the last two days cost more than their share | |
| It drains | when what is left would only just hand everything on; it then serves only relays | ten minutes, and the time to send all that it holds, before the end |
| It rests, drained or not | at 99% of the limit, until old days lapse; and while its folder is read-only | outside them |

Admission counts the hour of the day in which most space is away. Traffic counts with about 8% for the packets' headers, and is
written to `traffic.json` in the node's folder before it is spent. The time comes from the record nodes, so the machine's clock changes nothing. A resting relay still asks it once a day, even past a limit that was lowered.

**Draining.** A draining relay takes no lots and counts as no copy, so keepers mend its lots elsewhere. It
exits after one round in which k other volunteers sign for each of them, each passing an audit. Damaged lots
count too, as their sound rows may be the last. It deletes nothing. The file `draining` in the node's folder
makes every later start drain as well, until `relay drain --cancel` removes it.
