# Admission

The problem: fill most of the network, and still be able to finish and repair all that was
admitted. [Custody](../docs/design/custody.md#admission) has the rules.

## How much to promise

A property test offers three times the space of a random network of 3 to 20 relays, places what is
admitted against the real free space, removes one relay, and repairs. Every version passed the
default 100 cases at first; the failures needed hundreds or thousands.

| Version | Counter-example, capacities in MB | Cause |
|---|---|---|
| 85% of the sum, and 90% of it without the largest volunteer | 50, 50, 50, 90, 500 | a volunteer can hold only one copy of everything, so part of the sum was idle |
| Count only what fits with k different volunteers | 8 of 50, and 136, 297, 305, 485 | small relays filled to the brim, and the roomy ones held the lost lots already |
| Each relay's last fifth fills last | 3 of 50, and 324, 500, 500 | with one large relay gone, every third copy must go to a small one |
| Cap the largest volunteers after removing one, too | 4 of 50, and 242, 372, 445, 500 | placement gave a roomy relay only twice the median's lots, while admission counted all its space |
| Let a roomy relay take up to 16 times the median's lots | none in 24,000 cases | |

Capping every volunteer at twice the median would have been safe and simple. It was rejected because
a network of four large and five small relays could then fill only about a fifth of its space.

On real processes, 24 sends at once offered 8 relays three times their space. Six were handed off,
which is 75% of the disks, and 18 exited 75. The fullest relay was then killed, every lot got its
third copy back, and all six packages arrived (`internal/e2e/overload_test.go`).

## Spare copies took the headroom

The same test failed twice in two runs on two cores of an overloaded machine: after the kill, one
delivery stayed at two copies. Every disk was full to the last lot, the killed relay's too, and no
repair order had been taken. The senders had given slow holders spares, both had signed, and only a
release deletes a signed lot: deliveries had up to 288 copies where 210 were admitted.

A sender's spares beside holders that are only slow now have a budget: a twentieth of the delivery,
or a two-hundredth of the network's room if that is more. Holders that are dead or silent are still
replaced without limit. The test then passed twice in two runs on the same two cores.

## Taking turns

Ordering the line by arrival would give each record node its own order, so each could hold room for
a different offer and none would get a quorum. The line is ordered by the time in the signed offer.
Room is held only for the first offer, and only after it has waited a minute: otherwise the 18
senders that gave up in the test above would block the next one on an empty network. Both points
come from reasoning; no other design was built.

## A relay must also fill up

The usable capacity allows a third of the uplink for repair. But a new relay starts empty, and with
a symmetric link it needs a third of a mean life to fill. Over lifetimes that are exponential, such
relays are 85% full on average even if their downlinks never rest. So the 85% limit has no slack
where every relay is bound by a symmetric link. A check on the backlog held offers back then, until it
was removed (see below).
This is arithmetic. The simulator agrees in kind: at 71% full, 2,000 such relays made good
the loss of a tenth of them in 84 minutes, where 20,000 nearly empty ones took 8. A run at the
limit itself was cut short after 5 hours, too early to tell.

## Strangers

The first gate believed everyone. Each of these was reproduced before it was changed.

| One member | Did | Because |
|---|---|---|
| a user with a quota of 1 byte | left 945 kB of a 40 GB network | the quota counted contents, and the sender chooses listing and parity |
| the same | had 12 live 1 GB deliveries on a 1 GB quota | votes never lapsed |
| a relay that declared 70 TB as used | left no room beside 7 empty relays | the greater of admitted and reported bytes counted |
| a sender of `--copies 8` on 8 volunteers | closed admission when one left: 414 of 420 lots short | the backlog counted lots that no repair could help |
| 20 of 2,000 relays, overstating their size | raised the limit from 1.7 PB to 6.8 PB | only the largest k - 1 were capped |

**Reports of use and backlog are gone.** Trimming the sums was the alternative. A trimmed backlog still counts
the honest keepers of one sender's hopeless lots, and trimmed use still counts surplus copies, which kept
admission closed after a region's pause. The cost is that nothing slows admission when repair falls behind on
a steady roster. A brake [came back later](fresh-look-record.md), on the word of most volunteers.

**The quota has two measures, and the greater counts.** Charging stored bytes alone would have changed what every
existing quota means. With 3.5 bytes on relays for a byte of quota and 4 MB uncharged, a default send counts
as its size at every size from 1 byte to 16 TB, in steps of 2%.

### Offers that are never uploaded

These were argued, and only the last was built.

| Option | Against it |
|---|---|
| The sender shows receipts to keep its room | a few colluding relays sign for anything; and it ties admission to the data path |
| Each offer lapses after a time | the sender cancels and offers again |
| Uploads hold only an even share, with no timer | on a full network every waiting offer is admitted into the same room |
| Release an idle upload when another wants the room | it destroys days of an honest slow upload |
| A lease for the invite, in bytes times hours | an upload of more than a day may wait at its handoff |

The same lease bounds the room that is held for the head of the line. Clamping the signed time stopped backdating,
but an offer that can never fit beside long-lived deliveries would still have blocked everyone for good.

### Shares

A fixed share for each invite would idle most of a network that has one big user. So an invite may pass an even
share by as much as it leaves free, which is no limit for a user who is alone. That user could then fill the
network before anyone else came, so each also leaves as much as it holds, up to a twentieth. It costs a lone
user one package in seven in the test of simultaneous offers, whose seventh package falls into that twentieth.

No rule here tells a hostile user who really uploads 16 TB from a studio. The quota is the bound for that.

### Votes that lapse without a clock

A time in each vote would let relays refuse old grants, but it changes signed bytes and trusts clocks. Refusing
a late grant at the record nodes would leave relays with lots that nothing ever releases. So a late grant is stored,
decided afresh, and released at once if it does not fit.

### What an ended delivery leaves

A wrong guess: that nothing needs the lot roots after the release. `baton check` and a repeated `receive` do, and
four tests on real processes said so. They stay for a delivery that was in custody. Deleting the statements of ended offers
was rejected, since peers would merge them back and relays that return need the release. They are charged instead.

## Measured churn

The gate took every relay to stay 20 hours. Offered the peak load at 25% an hour, it promised three times what the relays could bear, and lost 136 deliveries in 11 hours.

**What to count.** Counting departures gives 5% for any kind of stay, though short stays cost little repair. Relays' reported use would be exact, and is a stranger's word.
So a departure weighs by how long the relay had to fill. That is unbiased when leaving is memoryless, and on the heavy-tailed trace it reaches the floor of 3% with no credit for returns.

| What failed | Change |
|---|---|
| On paper, the worst of 30 days is above the mean, and one relay of eight is a storm | two standard deviations are left out |
| With that discount a new network at 15% admitted all 160 deliveries in its second hour | it gets no discount for a day, and assumes the worst for an hour |
| The last two hours showed a doubled churn as 6.7 to 8.9% | every stretch of the last day is judged |
| At hour 24 the slow uploads' leases ended, and 110% of what the relays could bear was admitted. 37 deliveries were lost | an invite keeps five even shares after its lease |
| At 25% and 76 to 82% of that, rebuilds fed on themselves with lots 16 times too large. 37 were lost | 15 minutes are taken off the life, **and** the run was repeated with lots half as large. We did not separate the two |
| Holders were picked by their room at 33 hours. Slow relays took more, and an outage neglected 68 lots, not 19 | picks go by 20 hours again |

A first run at 25% also lost deliveries only because one keeper's hourly budget is 25%. That is why `--stand-in` exists, though `collusion.md` rejects it as an imitation. It was not compared with eight keepers.

The first runs lasted 4 to 10 days, and had 230, 160, 100, 320, 480 and 300 deliveries, and ticks of 4, 3, 2, 4, 5 and 5 minutes. The rules of before were today's code with the life fixed, a fill of 85% and no trimming.

| Heavy tail, 70% return | Days | Promised | Repair an hour |
|---|---|---|---|
| Before | 4 | 1.38 PB | 1.46% |
| Now | 6 | 1.91 PB, 1.38 times | 2.06% |
| Now, with picks by the room at 33 hours | 21 | 1.98 PB | 2.28% |

So the goal of 2% was missed by a little. The fuller network drops surplus that would have saved repair: 18 TB an hour in the long run.

The limit went from 85% to 90% of the capacity, since surplus no longer needs the rest. A full network then holds 83 to 86% without its largest volunteer, 84.8% on average, against a goal of 85%.
The gap to 90% is the cap on the largest volunteers, and the room that is left and held for large offers. We did not go higher: a doubled churn already takes a stripe to 5 lost lots of the 6 that it can spare.

[Whole months](months.md) came later, and with them the designs that meet both goals.

## Counting recipients

Admission bounded only what relays store. With 40 recipients and a day's hold a delivery takes 61 packages of uplink, of which repair is 4, so a full
network had promised four times its uplink. `BenchmarkAdmittedLoad` offers the gate all that it will take for 28 days: 2,000 relays, 50 GB to 8 TB, each
delivery under its own invite. It gives the uplink that the second half's deliveries need, over what there is. It is a model of the gate alone, and moves no bytes.

| Recipients, days of hold | Space only, 701d18b | Debt ends at the receipt, 6b1a920 | Debt outlasts it, 19ac7fa |
|---|---|---|---|
| 40, 1 | 4.21 | 1.05 | **0.85** |
| 40, 1, beside five invites that invent 1,000 | 2.13 | 0.85 | 0.72 |
| 40, 3 | 1.82 | 0.85 | 0.85 |
| 40, 7 | 0.90 | 0.87 | 0.87 |
| 200, 1 | 19.0 | 2.09 | 0.87 |
| 5, 1 | 0.96 | 0.97 | 0.84 |
| 5, 7: the peak | 0.40 | 0.40 | 0.40 |
| 1, 1 | 0.59 | 0.59 | 0.59 |

Each is one run, of seed 100; the test uses another seed and 100 relays. The only figure that is chosen to fit the goal is the 85%.

| Design | Why not |
|---|---|
| Put the number of recipients in the offer | It changes the signed format, and `add` would pass it by. |
| Bound what pending recipients have yet to fetch | On paper: a recipient who comes on the sixth day holds a week's uplink, and prompt ones let in more than can be served. |
| Refuse namings | A send would fail halfway, and an urgent `add` would wait. The sender's next offer waits instead. |
| Forgive a debt at the receipt | Built first; the middle column. I took a receipt for proof that the uplink had had the time. But a large debt counts only up to its share, so many are admitted, and were forgiven before they were paid. |

The five inventors cost the others 15%: they are five of the thirty or so debtors, and each gets an even share. Twenty together could stop all large offers,
as twenty can fill the space. A cancelled delivery's debt goes at once, so a slip costs its sender nothing.

**Only the reachable uplink counts.** At first outbound-only relays counted too. With half of 840 Gbit/s behind closed ports and 173 of repair, debts were paid at 541 Gbit/s, which is more than the reachable half has. They are now paid at 242 (both by arithmetic).
Reachable relays are charged two thirds of the repair, or their share of all uplink if that is more. In simulation they carried 58 to 65% of it. Charging them all of it would leave 184.
Hole punching does not count: a relay can only claim that it works, and it also depends on a recipient who is not known yet.

The simulator charges no recipients to the gate, so it can't test this rule. It still promises 1.52 PB with half of the relays outbound-only (seed 3011), and its recipients take 19 Gbit/s, far below the 242.

With three quarters outbound-only, [the bound for repair](doubled-churn.md#outbound-only-relays) admits half of the peak. Outbound-only relays can't fetch from each other, so while they hold two thirds of the copies, reachable ones must send two thirds of the repair.
That would allow a bound of 1.5 in place of 1.25, or 0.6 of the peak (reasoned). We left it, since a stripe already lacks four lots there when churn doubles.

**The guess at the wait** is the line's pace over its last eight admissions, up to now, times the place. For a debt it is at least the excess over the spare rate.
Before two have been admitted there is no guess for space: a hold ends when recipients sign, which nobody can foresee.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### A relay's life

All that a relay holds is copied once in a relay's mean **life**. Its **usable capacity** is the lesser of its disk and
what a third of its declared uplink moves in that time: for 20 hours, 300 GB at 100 Mbit/s, which is assumed if none is declared.
Status shows it for 20 hours. A relay's **room**, by which holders are picked, is the free part of that.

Each record node measures the life for admission, from its own roster, and keeps its figures in `churn.cbor`. `baton_roster_life_seconds` shows the result.

| | |
|---|---|
| A departure weighs | the relay's usable capacity, and in its first 20 hours only that part. Reported use plays no part |
| The life is | that of the worst day in 30, or of the last hours if they were worse, less 15 minutes; 1 to 31 hours |
| Not counted | two standard deviations of each count, and a moment at which most relays vanish from this node's view |
| A node without history | starts from 20 hours at most, which rises over a month. With 100 relays or more it assumes 3 hours in its first hour |

### The checks and charges

Each record node checks an offer in this order, and a quorum must agree.

| Check | The sender is told | Exit code |
|---|---|---|
| The invite has room on record | `the records of your deliveries take` | 75 |
| Repair is not behind | `the network is busy with repair` | 75 |
| The package fits the sender's whole quota | `can never fit your quota` | 5, at once |
| It fits beside the sender's other live deliveries | `over quota` | 75 |
| The invite has at most 1,024 live deliveries, an eighth of a relay's slots | `you have 1024 live deliveries` | 75 |
| Its small lots take at most an eighth of all relays' slots, and 2^20 | `small lots` | 75 |
| There are k volunteers | `only 2 of 3 volunteers are up` | 75 |
| It fits the empty network | `the network is too small` | 75 |
| It fits beside all that is admitted, what it must leave to others, and the room held for an earlier offer | `the network is full` | 75 |
| The relays with room have the time | `its room is on slower relays` | 75 |

A sender waits out all but a package that can never fit its quota, and exits 75 only when its `--timeout` passes.

A delivery is charged what it takes on relays: every copy of its listing, contents, padding and parity,
8 KiB for each copy of a lot and 64 KiB for itself. Lots beyond one for each 128 MiB of that are small lots.

A quota counts the bytes of the invite's live packages. If they take more than 3.5 times as much on relays,
beyond the first 6 MB, it counts that space divided by 3.5. So a default send counts as its size, and one
with `--copies 8` as 2.5 times its size. Many small packages count as more than their sum.

The network promises at most 90% (beyond 400 volunteers, 95% less one over the root of their number) of the usable capacity that would be left
without its largest volunteer. That **limit** is 79% of 8 equal relays. Four kinds of space are left out:
relays too small for one lot, a volunteer's space beyond one copy of everything, the largest
k - 1 volunteers' space beyond twice the next one's, and the space of the largest 2% of the relays, and then of the volunteers, beyond the
next one's. What is taken is the sum of the admitted offers. What relays report as used
plays no part. A relay's own reservation is the hard limit.

Fast relays fill first. Once what is admitted would put half of all uplink behind full disks, an offer waits while it and the
uploads under way would hold over a quarter of the limit. It counts there for no more than they do, so a lone upload never waits.

A keeper finds repair **behind** when over 15% of the bytes that it keeps are in lots that are overdue for one of their first
three copies. New offers wait while most volunteers who keep a delivery say so, and more than half of the limit is handed off.
Uploads that have begun go on.

| An invite that would hold | Must leave free |
|---|---|
| anything | as much as it holds, up to a twentieth of the limit |
| several deliveries | all that it holds beyond an even share among the invites that have or want room |

### Leases and the line

Record nodes can't tell a slow upload from an offer that is never uploaded. So an invite's uploads hold
their room against other invites for a **lease**: a third of `abandon`, which is a day. The lease goes by the
invite, in bytes times hours. Cancelling and offering again renews nothing, a handoff pays for its own size,
and a debt is forgotten after 30 leases.

After the lease an upload goes on. Its room beyond five even shares, or a twentieth of the limit, may be given to others. If it was, the handoff waits
with `the upload took so long that its room went to others`, ahead of all new offers.

A sender gives a slow holder's lots a spare holder, and both may sign. Such spares are limited to a
twentieth of the delivery or a two-hundredth of the network's room, whichever is more, so that they
leave room for repair. One that is given up unsigned no longer counts. Beyond 32 MiB they never pass a quarter of the delivery, or they would feed an overload.

Refused offers stand in line by the time in the signed offer, so every record node has the same
order. A time more than a minute from the offer's arrival counts as a minute from it. An offer keeps its
place while it is repeated once a minute, and an invite has 64 places. Between tries a sender pauses for an eighth of its wait, and 20 s at most.

Once the first has waited for a minute, room is held for it, so small offers can't starve a large one.
Later offers that fit beside that room go ahead. That room has a lease of its own. None is held for an invite
that has used up either lease, has more than an even share, or would have more than five.

### On a record node

`join` gathers q votes to spend an invite on one identity, and stores them with its public keys. A node
votes for one identity for each invite. Two identities that race for one invite can spoil it for both.
A shared invite has seats, each like an invite. A joiner asks which are free, and asks one node for a seat before the others, so a race spoils none.
A node gives no first vote for an invite that has expired by its own clock, or whose key may no longer invite. A relay then also gets its rank key.
A withdrawal, signed by the present root key or the invite key that gave it, ends a user's or a relay's invite.

| A withdrawn | Effect |
|---|---|
| sender | It gets no votes. What it has handed off goes on, and the rest is released. |
| recipient | It gets no key, and the sender's `status` says so. A delivery that waits only for such recipients expires, but not before `--keep` has passed, nor within `abandon` of the withdrawal: the sender may want to add someone. |

A node that votes for an offer holds its space in memory for `offer_hold` (3 s at least). The sender
then writes the votes back, which makes the delivery live. If it got too few votes, it tells the nodes
to free the space at once; the offer leaves no trace on record. A relay that holds lots of a delivery
that is not on record writes the grant itself, so that the lots are released in the end.

A node that gets a grant with no hold for it decides afresh. If the offer no longer
fits, the node stores it, counts no room for it and finds its release due. So saved votes are worth nothing.
Each node keeps to the limits by itself and an offer needs only q of them, so a burst can overshoot a limit
by up to n/q: a quarter, with five nodes. Relays' own reservations are the hard limit.

An invite may have 1 GiB on each record node, and makes no new offer above three quarters of that.

| Of a delivery that is | The invite is charged |
|---|---|
| live | its statements, open proposals and attachments, and 8 KiB for each party's receipts |
| released | what stays of it, for good; one that was in custody gets a byte free for each 10,000 of its package |

Recipients' statements are never refused, also after the release. A sender whose recipients are its own keys can so reach several times its limit.

At the release of a delivery of format 2, the nodes delete its roll calls. If it never reached custody, they
delete all its attachments. In either format, such an offer then leaves its recipients' inboxes, and is still found by its id.
