# Which copies count, and what repair believes

## The problem

Keepers counted any copy that passed its audits, up to a volunteer's share of a stripe, and believed "I am fetching it" for as long as the
relay kept finishing lots. A review broke both on real processes:

- Four volunteers fetched eight lots unasked, three each, within their shares of 6. The lots then had copies to spare, so no honest holder
  was replaced when it left. The four left last, and took eight lots of a stripe that can lose six.
- Two relays said "filling" of every lot, and left one lot out of every other answer so that they seemed to finish one. Repair waited for ever.
  On 2,000 relays in virtual time a stripe was lost in 26 to 89 hours.

## The rule

A copy counts if the sender signed its placement, or while its volunteer is among the first 16 in a fixed ranking for that lot.

| Option | 1% of the volunteers destroy a chosen 6 TB in 7 days |
|---|---|
| Shares alone | at will: k + 1 volunteers are enough |
| A fresh draw for each repair, and any of the best four may step forward | 0.4, since those who stay pile up copies |
| One fixed ranking, and a window of 16 | about 4e-8 |

The two figures are the design's estimates, not runs. Keepers pick among the first 8, so that a copy is not pushed out by the next few newcomers.
The shares stay: format 1 has nothing else, and they bound what a sender's mistake can give away.

### Why the sender's choice is signed

An upload keeps to a pool of 105 to 262 relays, and a window of 16 in 2,000 has one or two of those. So its copies can't be in their windows.
The roll call can't stand in for the choice: it lists whatever a relay says it holds, and a resumed sender adopted any holder that a keeper named.

| Form | Why not |
|---|---|
| One signature for each copy, in the lot's header | A relay would read and show up to 470 of them at each probe. |
| One statement for each stripe | 210 ids, signed again at each replacement, and every holder shows 470. |
| **One for each relay, with all its lots** | Chosen: about 100 bytes and a byte a lot, and one signature for each reservation that changes it. |

It has no sequence number. A resumed sender would not know the last one, and its clock is not to be trusted. Of two placements, holder and keeper take
the one that covers more of what is held, so a replayed one takes no credit away. The holder writes it in the background: to lose it costs copies, never data.

### Boasts chose the placements

A signed placement is only as fair as the sender's pick, and that went by declared room and uplink. We first capped a relay's weight in the draw at four medians, and thought that enough.
With that cap, 20 of 2,000 volunteers that declared 1 PB and 100 Gbit/s still got **3,752 of the 6,720 copies** of 500 GB in one region. The draw only settles ties.
Every cost was divided by the relay's pace, so wherever no relay was flawless the boaster was cheapest. In an upload on a large network a high pace now lowers only the cost of
a further lot, and they get **191** (`TestBoastsWinFewPlacements`).

### Keeping the ranking cheap

Ranking 33,000 lots anew takes a multiplication for each lot and volunteer, and a roster of 2,000 changes 200 times an hour.

| Option | |
|---|---|
| A ring of volunteers for each delivery, a lot's window being 16 neighbours | Logarithmic, but colluders who are neighbours share the windows of a whole arc. Rejected on paper. |
| Store each lot's first 16 or more | 4 MB or more for 6 TB, and a refill when one leaves. Rejected on paper. |
| **Store each lot's lowest counted score, and how many beat it** | Chosen: 0.5 MB. A volunteer that comes or goes costs one multiplication for each lot, and a lot is looked at again only if that count passes 15. |

The first count of 6 TB takes 93 ms on 2,000 volunteers and 0.8 s on 20,000. Replacing a volunteer takes 0.11 and 0.17 ms (`BenchmarkRanking`). A stray is told after a few dozen scores,
so claiming every lot costs a keeper little.

### Format 1

| Option | Why not |
|---|---|
| The window alone | On 2,000 relays under 1% of the stored copies are in theirs: the upgrade would copy everything. |
| The roll call as the placement | It lists claims, and after two days of churn nine copies in ten are not in it. |
| At least one copy in the window | A third more copies at once, and with 1% colluding one of them is in the window of 15% of the lots anyway. |

So every copy of such a delivery counts, within the shares, and the docs say so.

## A claim is not a copy

We went through each input of a keeper and asked what a liar gains by repeating it. Each row failed its test before the change.

| Claim | What renewed it | Now |
|---|---|---|
| Filling | The period belonged to the relay, and each lot that it gained began it anew. | It belongs to the lot, and only a count above the best so far begins it anew. |
| Accepting orders | Two relays held a keeper's 64 slots, and spent its hourly budget. | One volunteer takes a quarter of the slots at most, and an order that makes no copy is refunded. |
| Announcing and withdrawing | Each whole moment began the keepers' turns anew. | A withdrawn lot must be proved, and counts no more after a second withdrawal. |
| Falling silent together | Each fall began the doubt of one's own link anew. | Once an hour. |
| A fellow's empty answer | It ended a new keeper's search while the roster was frozen. | Only a whole delivery does. |

Found by reading, and changed with no test of their own: strays could fill the three places for each input of a rebuild, and hide that a lot was endangered.
One relay could use up a lot's three rebuilds. A sole source that trickles kept every mender from rebuilding.
And a relay that dropped an order was excluded for a while, so a holder that answered menders but not keepers could have had every honest relay excluded; it is now only the last choice.

Believing each volunteer once for a lot was the simpler rule, and makes no surplus. But colluders can then take turns, one period each. The price of one period for the lot is
that afterwards each keeper orders it in its own turn, so a copy that is honestly slower than that may be made more than once.

Two wrong guesses showed as surplus in the model:

- A lot that needs a proof was no copy at all. A relay that came back empty and was given its old lots again then looked like a gap: 219 copies for 210. It now counts as filling.
- A copy that arrived in the same moment as another holder died left the count unchanged, so the old period ran on and expired under the next mender: 424 for 420. A keeper now judges
  what it has heard before it takes a holder for gone.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### Placements, the ranking and shares

Any other copy is a **stray**. It is read and copied from, but it neither counts nor makes a lot less endangered.
Keepers, menders, drains, senders, record nodes and `baton custody` all count with `placement.Counter`.

A placement has all the lots that the sender has placed on one relay. The sender signs a new one when they change, which is about
once a stripe, and gives it to the relay with the reservation. The relay keeps the one that covers most of its lots, in
`placements/` in its store, and shows it with each record. The roll call carries them too. A relay that loses its placement
loses no data: keepers make new copies in the windows.

Each lot ranks the volunteers by a mix of the delivery's id, the lot and their rank keys. The order of two volunteers
never changes, and more relays give a volunteer no more places. Volunteers whose relays all drain or are out of reach are left out.
With 16 volunteers or fewer, every copy is in its window.

| One keeper's work for 6 TB, all copies made by repair | 2,000 volunteers | 20,000 |
|---|---|---|
| The first count | 93 ms | 0.8 s |
| One volunteer is replaced | 0.11 ms | 0.17 ms |
| Picking a holder | 11 µs | 26 µs |

The command is `go test ./internal/core/placement -bench Ranking`, on one core of a busy Xeon server.

A volunteer counts once for a lot, and for at most its **share** of a stripe's lots. The share is 2.5
times an even one among the volunteers with room, and at least the stripe's parity.

| Volunteers with room | Share of 64+6 lots in 3 copies |
|---|---|
| up to 7 | 70 |
| 8 | 66 |
| 32 | 17 |
| 88 or more | 6 |

So in a large network, three colluding volunteers take
at most 6 lots of a stripe with them, which parity rebuilds. A volunteer over its share is credited
for the lots that need it most, found by matching. The count does not depend on the order of the
holders, and a further holder never spoils a stripe that had enough.

Keepers and `baton custody` take the share from their roster. The roll call states the share that
the sender used, which is raised where needed to cover the holders that it had to choose, and record
nodes count with that. For placed copies they agree with the sender whatever their own rosters show. A sender that
states a large share weakens only its own delivery, and only until the keepers count it.

When a small network grows, the share falls, and keepers add copies on the new volunteers. The old
copies become surplus.

### What a claim gains

A relay's word may start work. It may delay work by one fixed period, which no later word renews.

| The claim | What it gains | What ends it |
|---|---|---|
| "I am fetching the lot", also when a fellow names the relay | the lot waits 5 minutes plus its time at 512 KiB/s, from the first such word by anyone | only a count above the best since the lot fell short begins a new period; a stray's word delays no copy that would count |
| It accepts an order | the same period | the volunteer is not asked again for that lot, and the relay is the last choice for an hour; the lot's other keepers then order it in their turns |
| It refuses an order | it is passed over for a turn | another relay is asked at once |
| "The lot can't be rebuilt" | one of three tries, each by another volunteer | |
| "The sender is at work" | 5 minutes from a stripe's first signed lot, and from when enough are signed to rebuild it | the stripe's own clock |
| It announces and withdraws in turn | one proof | the lot is a stray from the second withdrawal on |
| It falls silent together with others | 5 minutes, and 1 when they answer again | each is granted once an hour |
| It is a lot's only source, and gives it slowly | one period | the next mender rebuilds after half of one |
