# Placement

The problem: put k copies of each lot where few failures take them together, without slowing the
sender, filling the network unevenly, or choosing holders that the count of copies then rejects.
[Custody](../docs/design/custody.md#placement) has the rules as they stand. This is how they came about.

## The fair share

The count had to come out the same for a sender and for record nodes, whose rosters differ, and
must never reject what a small or nearly full network forces.

- **A share worked out from the holders alone** can't work. Three volunteers must be able to hold
  everything, and a further holder must not lower the count. Together these leave no limit at all.
  This was rejected on paper.
- **A share from each checker's roster** differs between checkers. Also rejected on paper.
- **Chosen:** the roll call states its share, and keepers use their own roster's. The danger is
  relays that collect copies during repair, and keepers need not agree with anyone.

The cost showed on real processes: when 8 relays grew to 32, the share fell from 66 to 17 and
keepers saw gaps. Menders, which did not apply the share, dropped those orders as needless, for
ever. Menders now apply it too.

## What the tests found

1. **A slow relay took too much.** With one relay of nine 20 times slower, it got 10 lots for the
   others' 130, and 9 after its head-start penalty was doubled; its fair part is 6.5. The guess that
   the penalty was too small was wrong. A relay with few lots shares few with others, so the overlap
   costs favoured it. They are now divided by the relay's pace, like the load.
2. **Small relays filled first, and then repair had nowhere to go.** See `admission.md`.

## What the simulator found

1. **Weighting by free space alone swamps new relays.** The first run on 2,000 relays had about
   158,000 repairs queued and did not finish 8 virtual hours in 200 s. Two changes were made at
   once, so their parts are not known: a relay's weight is capped at 5,000 seconds of its link, and
   the rule that saves each relay's last fifth applies only among 64 relays or fewer. In a network
   73% full that rule had sent nearly all repair to the newest relays. The mean backlog became
   13,900 copies, most of them waiting out the grace.
2. **Keeping a stripe's lots apart defeats the weights on a middling network.** On 500 relays a
   stripe uses 210, so slow ones are picked far beyond their weight. Under lazy repair a lot's fetch
   had a p99 of 7,147 s; under eager repair, 111,000 copies were still short 2.25 hours after a tenth
   of the relays vanished. Relays now refuse repair beyond 2 minutes of their link: a like outage
   was made good in 1 h 53 min and the p99 was 376 s. See `placement-by-load.md`.
3. **Repair undoes the upload's pool.** Keepers re-place about half of a 13-hour upload, so they
   keep to its relays too. I expected that without this no roll call would ever be clean on 20,000
   relays. That was wrong: with 12,694 holders in place of 262, the roll call of 8 TB took 20 s,
   because each departure then costs only a few lots, which are mended within a tick. What broke was
   the record: 5.2 MB in place of 1.5 MB, over the limit of 5 MB. The simulator also asks all holders
   in no time, which a sender can't. (Commit `34060ed`, `--variant no-pool`, 4 deliveries.)
4. **Searching the whole roster for room is too slow when there is none.** After an outage on a full
   network, each pick looked at all 2,000 relays, and one virtual hour took 13 minutes. A pick now
   settles for the best of 64, even if that relay is past its usable capacity. The hour after an
   outage is still by far the slowest to simulate.

## Speed

A keeper notes all 210 copies of a stripe to place one. With two hash maps for each stripe, noting
and counting took a quarter of the simulator's time. A stripe is now a flat list of 64-bit keys, and
the count uses a small table of buckets before it builds any map. A sender's pick went from 5.4 to
7.7 µs in single runs on a loaded machine; that is under a second for 8 TB.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

A relay can take a lot if it is neither draining nor out of reach, has the space, and its volunteer has no copy of the
lot. A sender gives no volunteer more of a stripe than 3 times an even share of the upload's pool, or the stripe's parity if that
is more. These rules never bend. If no relay passes, the error says how many are full or busy, or that
there are too few volunteers. The number of copies is never lowered.

Among those that pass, the one that costs least wins. The unit is one more lot of the same stripe.

| Against a relay | Cost | Why |
|---|---|---|
| Each lot of the stripe that it holds | 1 | one loss should touch few lots of a stripe |
| Each holder of the lot in its region | 1.5 | regions fail together |
| Each other lot that it shares with a holder of this one | 0.6 | two losses should not endanger many lots |
| Each other lot that would have the same holders | 2 | k losses should not take many lots |
| In an upload: an uplink n times slower than the median | n - 4; among 64 relays or fewer, the lot itself as one that it holds | it would hold up the sender |
| In repair before the handoff: it holds nothing of the delivery | 4 | the roll call should stay small |
| Among 64 relays or fewer: under a fifth of its capacity is left; in an upload, a sixteenth of one that is faster than the median | 500 | repair needs room on many volunteers |
| It has disk space but no room | 1,000, or 1,200 if it would have none at a life of 31 hours | its uplink could not keep more repaired |
| In repair: its volunteer is 9th to 16th for the lot | 1,800 | newcomers would soon push it out of the window, and the copy would be made twice |
| For a rebuild: each median link that it lacks of two | 1,000 | it reads 64 lots |
| It has let an order come to nothing in the last hour | 3,000 | it may do so again |
| Its volunteer has its share of the stripe | 10,000 | keepers would not count the copy |

The first four are divided by the relay's pace: its room against the median relay's, and in an
upload no more than its uplink against the median, if that is lower. So a relay that is half as
roomy or half as fast takes half as many lots. In an upload a faster link raises the pace too, up to
four times what the room gives, so that nearly every lot has a fast holder.
That holds on a roster of up to 64 relays. On a larger one, no relay's pace in an upload is above the median's,
and none weighs more than two median ones, since room and links are only declared. A lot that a relay has turned
down costs as one that it holds.

Equal costs are settled by lot. A relay's weight is its room, up to what its uplink moves in 5,000
seconds; in repair that link is four median ones at most. Repair compares the relays of the lot's window.
On a roster of more than 64 relays any other pick compares 16 to 64 random ones, and searches them
all only if none of those would count as a copy. A sender's pick takes 3.5 µs on 20,000 relays
(`go test ./internal/core/placement -bench Pick`, one core of a busy Xeon server).

Picks know nothing of live load. Instead a relay refuses routine repair while it has more queued
than its link moves in 2 minutes, or 8 minutes for an endangered lot, and the keeper picks another.

A roll call must find every holder alive at once, and the handoff waits for the slowest. So an upload keeps
to a pool: 105 relays for a package of one stripe, 13 more for each further stripe up to 262, and with more
copies 384 at most. That leaves a small package as safe as one of 6 TB. Relays that leave are replaced.
A pick leaves the pool only if the
best relay in it costs 4 or more. After the handoff, repair spreads the delivery over the network.
