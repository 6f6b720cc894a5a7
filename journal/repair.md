# Repair: eight keepers, each gap once

## The problem

Only a release deletes a lot, so every needless copy stays and uses the scarcest resource, relay
uplink. The budget is small: 3 copies with parity are 3.28 times the package, and the goal after all
first holders have been replaced is under 4.2. Yet any one of 8 keepers must be able to do the whole
job, since the others may be dead or lying.

## Turns and asking the fellows

We built a model in virtual time around the real decision code (`internal/core/repair/world_test.go`),
and switched the two defences off in a scratch copy. The table shows copies ordered for each one
missing, over 5 seeds, for a delivery of 280 lots. A turn is 3 minutes.

| | 4 of 32 relays die, a copy takes 20 s | 4 min | 50 of 1,000 die, 20 s | 4 min |
|---|---|---|---|---|
| neither | 7.01 | 6.01 | 7.93 | 7.94 |
| turns | 1.00 | 1.00 | 1.00 | 1.80 |
| asking the fellows | 1.00 | 1.00 | 1.00 | 1.00 |
| both | 1.00 | 1.00 | 1.00 | 1.00 |

We expected turns alone to fail whenever a copy outlasts a turn. On 32 relays they did not: every
mender is a holder already, and the other keepers' routine probes see the lot filling. They fail only
on a large network, where the mender is a stranger. No small cluster would have shown it.

The third row flatters itself. The model runs keepers one after the other with no delay, whereas real
keepers that see a death at the same moment would ask each other before any had ordered. So both stay.

Telling all fellows of each order was the alternative to asking them. It would cost 7 messages and 7
probes for every mender. Asking costs 7 messages for up to 64 lots, and also repairs a keeper's view
when it has missed an announcement. A fellow's word is never taken: the relay that it names is probed.

A gap that no relay can take is a trap for turns. After 24 minutes all 8 turns have come, and the first
relay to join would get each order 8 times. Such a gap is parked, and its turns start again.

## Probe traffic

Probing each holder once a minute from 8 keepers is 80,000 probes a second at the peak of 600,000
records, or 40 for each relay. Splitting the holders among the keepers would cut that by 8, but then a
copy would count on hearsay. We capped the rate for each delivery and let the round grow, with the
roster as a hint to probe at once. The survival table in the design allows it: repair within an hour
still gives a loss of 4e-10.

The first version sent 1.55 probes a second and keeper over its first 40 minutes on 2,000 holders,
against a plan of about 1.2. Each new holder got a random time within the round as it was then, and the
round grows with the holders, so the early ones crowded the first minutes. Putting each at the end of
the round gave 1.26.

That was with a cap of 64 probes a minute. On 100 real relays with 8 deliveries at the default timers,
a relay then used 0.45% of a core against 0.13% with no delivery, too near the goal of 0.5%. We took
probes for nearly all of it and halved the cap, but got only to 0.40% and 0.42% in two runs. A build with
almost no routine probes used 0.25%. So the probes that remain cost about 5 ms each, both ends together,
on a machine with a load average over 130. We guess, but did not check, that halving gained so little
because a round now outlasts the 90 s for which connections are kept, and each probe pays for a handshake.

In the first of those runs we killed the 5 fullest relays. The 6 lots with one copy left had three again
after 60 s, and all 560 lots after 221 s, with no surplus copy.

## Bugs that the model found

- **A keeper that lost its link ordered 25 copies when it came back.** Suspecting one's own link
  covered only the going. Holders then came back one at a time, the stripe became mendable, and the
  rest looked dead. Now the first answer after a mass failure has all the others probed, and restarts
  the turns.
- **It still ordered 4.** A broken link looks like one dead holder at first, then two, and two make a lot
  endangered before "most are gone" is true. The orders went to the only relay that it could reach:
  itself. Now a keeper orders nothing until another relay has answered since the last failure.
- **A reboot within the grace cost 4 copies.** The rebooting relay was a keeper too. Its stand-in had
  never seen it hold anything, so it saw plain gaps with nobody to wait for. Now a keeper gives the grace
  to every gap that was open when it started, unless the lot is endangered.

## Bugs found by reading the mender beside the keeper

The mender checks for itself that a lot is short, and drops the order if not. Wherever its count differs
from the keeper's, the two loop for ever.

- **Fair shares.** When 8 relays grow to 32, a volunteer's share of a stripe falls below what the first
  holders have. Keepers saw gaps, and menders saw three live holders. A test on real processes confirmed
  that no lot moved. The mender now leaves out volunteers that are over their share.
- **A cheat that still has some lots.** Keepers count it for nothing, but it could prove those lots to a
  mender. Keepers now leave it out of lookups.
- **A relay that accepts orders and drops them** stays the emptiest, and so every keeper's first choice.
  It is now passed over for a while.

## A stripe that could not be rebuilt was not copied either

A stripe with more lots out of reach than parity was called unmendable and left alone, backlog and all. That took "away" for "gone".
With 8 of 18 relays paused while the other 10 were replaced one by one, 3 of 12 deliveries were lost, and 11 of 12 with 9 paused: the lots that
could have been copied left with their holders, and the paused relays brought back only the others. Status showed nothing endangered,
because those stripes were left out.

Now a lot with a source is copied whatever its stripe. In the model the same outage lost lots with 9 of 18 away, and loses none with 8, 9 or 12.

That rule had also been, by accident, the guard of a keeper whose own link came back: its stripes stayed unmendable until most holders had answered again. It
now orders nothing for a minute after such a return. The 5 minutes of suspicion used to start anew with each relay that fell silent, so
12 relays that did so together every 3.5 minutes stopped a delivery's repair for all 70 minutes of a test. Each doubt is now granted once an hour.
The hourly budget needed no change for outages, since endangered lots are exempt from it.

## A lost delivery had nobody to report it

Keepers learn of a delivery from its holders, and forgot it 10 minutes after the last one.

| Option | Why not |
|---|---|
| Keepers never forget | Their successors never hear of it, and it dies with the last of them. |
| Record nodes compare their count of deliveries with the keepers' | A sum of strangers' figures, off by every delivery in passing. |
| Record nodes poll all eight keepers and take the median | It resists a lying keeper, at eight times the calls. Left for when one is seen. |

Only the record nodes know what should exist, so they remind each delivery's first keeper: one batched call for each such keeper in 2.5 minutes.
Repair does not depend on it.

## Lots that are still filling

During an upload a lot's first record reaches the keeper before its second, which looks like a gap.
Letting the sender tell the keepers was rejected, since repair must not depend on it. Instead a stripe is
left alone until it has once had all its copies, the upload is known to be over, or 5 minutes have
passed. Three throttled uploads at time scales 60, 600 and 3,600, one of 1.2 GB in two stripes, ended
with exactly 3 files for each lot.

## Audits

An honest relay reads the audited piece before it signs its answer, so it withdraws a damaged lot and
never fails an audit. Raising the audit rate on a failed proof alone would therefore miss the common
case, a failing disk. The trigger is any lot that a relay withdraws under the same boot. A failed proof
means cheating, and the holder then counts for nothing.

That left a hole, which we saw on rereading and then reproduced in the model: a relay with no data
answers each audit with "I hold nothing" and announces its lots again at once. It never fails a proof,
and it counted for ever. A lot given up in an audit now counts again only once it has been proved. [Counting](counting.md)
widens that to every withdrawal.

## A drain that took 159 s

Three of six drains on four relays, at the default timers, stood still with a third of the lots left.
The logs showed one of three keepers ordering nothing. `Publish` returned at a majority and cancelled
the other calls, so one keeper had no roll call. It could not fill up from announcements either, as a
draining holder counts as no copy. It waited 36 s, and then took the gaps that it found for a reboot and
waited 2 minutes more. Tests at time scale 60 had hidden this as 3 s.

`Publish` now waits a moment for the slower keepers, a draining holder counts towards filling up, and
its gaps get no grace. Eight of eight drains then took 6 s.

## Keepers that all restart waited for a sender who was gone

The run on 24 machines broke `unmended`: after a power cut on every relay, short lots waited five minutes, even
with one copy. A keeper assumed an upload until told that it was over, and that news lived only in keepers' memory.

| Option | Why not |
|---|---|
| Ask the record for the certificate | Repair must work while the record nodes are down. |
| Keepers store the news | It is lost with the keepers, and they would need a store. |
| Holders store it beside the lots | A new file to sync, release and lose, and a holder that missed the news still says nothing. |
| Endangered lots never wait | During an upload, a lot whose first holder has just signed looks the same. |

What was built turns the assumption round. An upload needs a witness: a holder on which the sender has lately placed lots
and not yet called the roll. That is memory too, but losing it gives the right answer. The field says "unattended", so an
older relay's announcement means what it did. A lying holder can still cause the old wait, once, after all keepers restart.

In `TestRepairAfterEveryRelayRestartsWithoutRecordNodes` the old wait is 75 s, and the lot was whole after 9.7 s.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

Real processes on loopback, on a 32-core machine whose load average was about 45 from other work.

`go test ./internal/e2e/repair -run TestRepair -v -count 2` gave these times until every lot had 3 files on
live relays again. It uses `--time-scale 60` and packages of 40 to 100 MB, so 2 s of each time is the
grace, and the timers set most of the rest.

| Fault | Relays | Mended in | On disk at the end, times the package |
|---|---|---|---|
| all first holders killed, two at a time, as others join | 8 | 3.6 to 5.6 s a round | 3.37 |
| the fullest quarter killed | 32 | 4.7 to 5.7 s | |
| then every holder of one lot, which is rebuilt | 24 | 5.7 to 6.2 s | 3.37 |
| a running relay's lots deleted | 8 | 0.6 s | |
| then half of another's overwritten, found by audits | 8 | 2.0 to 5.1 s | 3.56 to 3.60 |
| no record nodes; all keepers killed, two at a time | 16 | 3.7 to 6.2 s a round | 3.40 |
| all record nodes and all keepers killed at once | 32 | 3.7 to 5.2 s | 3.40 |
| two holders killed before the handoff, the sender frozen | 8 | 3.1 to 3.6 s | |
| a holder frozen, and woken afterwards | 8 | 7.2 to 10.2 s | 3.82 |
| a relay back on an old disk, then one on an empty disk | 4 | 3.6 s | 3.40 |
| no record nodes; every relay restarted, and a lot left with one copy (`--time-scale 4`, 2 MB) | 8 | 9.9 to 10.0 s, of which 9 s is filling up | |
| a relay drained | 8 | 0.5 s | 3.40 |

Three copies of these packages with parity and headers take 3.37 or 3.40 times their size, so only
the frozen holder and the overwritten lots left a surplus.

`go test ./internal/core/repair -v -bench .` runs the decisions in virtual time:

| | |
|---|---|
| Probes by one keeper of a delivery on 2,000 holders | 0.70 a second |
| Judging one stripe | 4 µs |
| A holder of a 32,900-lot delivery goes and returns | 0.7 ms |

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### Probes

A copy counts while the keeper's own probes and audits of its holder succeed, under the
rules of counting. The roster is a hint: a holder that leaves
it, restarts, moves or begins to drain is probed at once.

| The holder | Counts as a copy | Is used as a source |
|---|---|---|
| answers | yes | yes |
| misses two probes in a row, or one while off the roster, or is "busy" six times | no | no |
| is draining or out of reach, or has answered for 10 minutes from off the roster | no | yes |
| withdraws a lot that is no surplus | not for that lot, and each of its others is audited twice | for the others |
| claims a lot again that it withdrew | once it has proved that lot | likewise |
| withdraws that lot a second time | never again for that lot | once it has proved it |
| claims a lot and can't prove it | for nothing, until an hour after its last such failure | no |

A keeper probes each holder once a minute, but sends at most 32 routine probes a minute for one
delivery, and past 64 holders only those that are audits. On 2,000 holders a round takes an hour, and the roster finds the dead. While the record
nodes are down the limit is eight times as high. A relay sends at most 200 probes a second over all
the deliveries that it keeps. Senders take turns at those, and have shares of its 8,192
deliveries, 128 probes in flight and 16 rounds of orders.

Every 10 minutes, or in each round if that is longer, a probe is also an audit: a random 16 KiB slice
of up to 8 lots, taken in rotation, each proved against the sender's signed root. The holder reads
the whole piece for it. So audits find a lost lot quickly, but damage to one piece only by chance.
Finding that is the job of the holder's own scrub.

### Orders

1. **Wait.** A lot that is one copy short, because a holder has just gone, waits 2 minutes for a
   reboot. An endangered lot does not wait.
2. **Take turns.** Each lot has its own order of keepers, by hash. The first acts at once, and each
   next one 3 minutes later.
3. **Ask the fellows.** The keeper asks the others who holds or is fetching the lot, and probes any
   relay that is news to it. It believes only what that relay says.
4. **Order.** It picks a relay in the lot's window, and names the sources. Endangered lots go
   first, by the danger to their stripe. Of the rest, those with fewest holders do, and among equals the newest. For a lot with no source it names the rest of the stripe, and one relay rebuilds
   the lot from parity; the other copies are made from that one.

A lot that has a source is copied even while its stripe has too few lots to rebuild the others, since their holders may return.
A rebuild moves 64 lots. So on a network of more than 16 volunteers it waits while more than 6 other lots of its stripe need a copy, unless more than 3 are gone.
On such a network, only a lot's second copy is ordered as endangered, and a rebuild only if 5 or more lots of its stripe are gone.

There, too, a loss that leaves over 15% of a delivery's lots short within 2 minutes is a **wave**. Its repair may fill the links for hours, and its holders often return.
So the lots that lose a holder meanwhile go first, at keepers and relays. A wave's orders have their own limit, and a refused one keeps its place there for a turn.

If no relay in the window takes a lot, the keeper keeps k copies of it anywhere, and tries the window again every 5 minutes. Such a
lot is not in the backlog. A drain waits for k copies that count, and after an hour for k anywhere.

The new holder checks for itself that the lot is short.

During an upload, a stripe that has never had all its copies is left to the sender for 5 minutes
from when enough of it is signed for, and [for longer while it gains copies](overload.md#repair-beside-a-sender).

A keeper believes in an upload only on a holder's word. Each announcement says whether the sender has
placed lots on that relay in the last 5 minutes, and has not called the roll since. A relay that has
just started says no. So when every keeper has lost its memory, nothing is left to a sender who is gone.

| Case | What it does |
|---|---|
| no other relay has answered since a holder on the roster began to fail | probes its fellows first |
| most relays fail within 5 minutes and the roster does not bear that out | suspects its own link for 5 minutes |
| a quarter of the relays that it watches fail, though the roster has them | counts those that most of its fellows name, and asks again after 5 minutes; after an hour of that it goes by its own count |
| a relay answers after most have failed with no answer between | probes them all again, and orders nothing for a minute |
| three rebuilds of a lot came to nothing (k, if that is more) | gives it up for a day, or until another lost lot of the stripe returns; each keeper counts for itself |
| it has ordered a quarter of the delivery's copies in an hour, not counting orders that made none | orders only endangered lots |
| 64 of its orders are under way (1 for each 128 lots, if more); one volunteer's count for a quarter of that at most | orders only endangered lots, up to as many again |

### Reports

| Word | A lot | A delivery |
|---|---|---|
| safe | has k copies that count | all its lots are |
| short | has fewer, or no reachable one | has such a lot |
| endangered | has one source or none that is no stray, and fewer than k | has such a lot |
| lost | has no source, in a stripe with more such lots than parity | has such a lot: it can't be read unless holders return |

A keeper reports only the short lots for which it comes
first, and a delivery's first keeper reports the rest, so the gauges can be summed over relays. Record nodes serve the sums as `baton_roster_*`.
The second keeper repeats a loss to the record nodes, which show the greater of the two sums.
