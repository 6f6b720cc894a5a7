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
