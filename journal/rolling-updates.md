# A relay that is soon back counts for its minutes

Admission follows the relays' [measured life](admission.md#a-relays-life). Up to f6dab36, a relay that was missing from
one of a record node's rosters, which it samples every two minutes, counted as if all that it held had to be copied.
So a rolling update looked like the loss of the whole network. The worst day stands for a month.

## How we knew

A model of the measure alone showed it first. Three trials with 24 real relays then lowered nothing, and the lead stayed open.

A whole network in fake time settles it: 12 relays and 4 record nodes. After an hour, one relay stops every two minutes,
and each is away for six. Then a user sends 20 MB.

| | Life after the update | The send |
|---|---|---|
| Old rule, uplinks are the limit | 1 h 21 min | Refused: it needs 70 MB, and the relays can keep 16 MB |
| Old rule, disks are the limit | 1 h 21 min, from 20 h | Admitted |
| New rule, uplinks are the limit, and the relays hold 3 MB | 20 h | Admitted |

The second row is the likely reason for the real trials' result. The life falls just the same, but a third of 100 Mbit/s
moves 15 GB even in one hour, so smaller disks stay the limit. Those trials were not repeated.

## The rule

A departure still counts in full at once, since nobody knows yet whether the relay will return. If it returns, the part of
it that has not really left is taken off the hour in which it was counted. That part is the share of an hour for which it
was not away, times the share of its bytes that it still has. The relay goes on with the same part of its earlier stay.
After an hour, or with an empty disk, that part is nothing, and the result is exactly the old one.

Why an hour? It is an estimate, and was not tuned. Repair may take four fifths of an uplink, and admission plans a third for 5%
an hour, so a full network copies at most about 12% of what it holds in an hour. An update in which every relay is away for
four minutes now counts as 6.7%. One relay's lots can all be copied in less than an hour, but only while repair has
bandwidth to spare, and those copies were not needed.

A relay that flaps pays for each absence and loses as much of its weight, so it only adds to the churn that others cause.

## What it gains

Modelled: 2,000 relays at 5% churn an hour, which goes on during the update. Each is away for four minutes. The life is 20 h before. One seed.

| Update spread over | Rule | Lowest | An hour later | Six hours later | A week later |
|---|---|---|---|---|---|
| 10 minutes | old | 1.0 h | 1.0 h | 1.1 h | 8.7 h |
| | new | 2.1 h | 10.2 h | 18.1 h | 18.7 h |
| An hour | old | 1.0 h | 1.0 h | 1.6 h | 8.6 h |
| | new | 5.4 h | 13.2 h | 17.3 h | 18.6 h |

So admission still dips while many relays are away, and for some hours after. That is the price of falling at once.

## What failed

The first version compared a relay's reported use at the samples before and after its absence. Its model tests passed. On the
whole network, 12 relays that returned with empty disks gave a life of 6 h 31 min, where the old rule gave 1 h 21 min. Repair
had refilled ten of twelve, by 47% to 94%, before the next sample. So the record node now notes what a relay reports at its
first check-in. In a shorter run, the life then fell to 1 h, and without that step to 4 h 48 min.

Two options were set aside without a trial. Counting a departure only after some minutes would delay the fall in a real storm,
and hide relays that flap or come back empty. Sampling less often has the same faults.

## Limits

- Reported use can only withhold the discount. A relay that lies about it gains what it would by staying on the roster and dropping its lots.
- As before, a relay that no sample misses does not count, even if it comes back empty.
- A record node does not count the time for which it is down itself, so an absence across its restart may count too little.
- `churn.cbor` has two new fields, and older files open. They don't say which departures were restarts, so an update that an older record node has counted stands for its month.
