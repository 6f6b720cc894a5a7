# Sharing a relay among strangers

The problem: every limit of a relay was global, so whoever reached it first shut out the rest.
[The last section](#the-rules-in-detail) has the rules. Each of these was seen on real relays before the change.

| One member | Before | After |
|---|---|---|
| reserves 4,480 lots on each of 5 relays, and a holder of another's delivery dies | still 2 copies after 60 s; every order is refused as busy | mended, and a second send arrives, within 8 s |
| reserves a 1-copy offer of 70 lots on 9 relays, then sends empty calls | 630 copies, all there after 2 minutes | at most 219, gone in under a minute |
| orders lots that are not short from 5 relays of 4 GB | 4,580 orders taken; then all 5 refuse another volunteer | 705 taken; none refuses another |
| stores 8,192 one-piece deliveries | `full` for all | another sender and a mend get in |
| reads slowly under many recipients' keys | another delivery's reader gets `busy` | it is served |
| publishes 8,192 deliveries to a keeper | `full` for all | another sender's is kept |
| (no ill will) a holder returns during a rebuild | all 25 MB of the stripe are read, in 48 s | it ends in 4 s if the lot can be copied, and in 15 s if it is whole again |

The gates had a rule already, that no caller gets over three quarters. It was worth nothing: two keys
took all, and a sender makes tickets for any number of keys. So the first decision was what an account is.

## How much is a share

Suppose 20 members take all that they can, one after another, and then an honest one comes. The figures are arithmetic.

| Rule | A member alone gets | The newcomer gets |
|---|---|---|
| A fixed 64th each | 1.6% | 1.6% |
| No more than stays free | 50% | 2^-21 |
| No more than an eighth of what stays free | 11% | 1.05% |
| Three quarters to anyone, the rest in 32 small shares | 75% | 0.8%, or one item |
| Whoever has most gives way | 100% | 4.8% |

A small network has one user, who needs most of everything, so the first and third fail. The second is
the classic rule for a switch's buffers, where holders let go within microseconds; these never do.

Giving way is best, but needs something that can be taken back. Unsigned lots can: the sender already
places a lot again when a relay has dropped it. It matters most there, too, since a sender on few relays needs all 70 lots of a
stripe at once, and 0.8% of the slots is 28. A lot changes hands only if the loser keeps at least as much as the winner
gets, so equals don't take turns at destroying each other's work. Signed lots, streams in flight and
spent budget can't be taken back, and follow the fourth rule.

## What keeps a reservation

Any call of the sender did. A new piece of the same lot would be the tightest rule, but a sender on a slow link
feeds 70 lots in turn, so a new piece of the delivery counts. A squatter can still pay 4 KB each half hour, or
reserve again. That is why lapsing alone was never the fix, and giving way is.

## Copies beyond the offer

A relay can't tell a member of an upload's 384 relays from the 385th. An honest 16 TB upload puts 137 GB on each
relay that it picks, so any local rule lets a cheat put as much on all 2,000. The rule that was built bounds this at 3 times the admitted
copies in networks of up to 570 volunteers, and at 10 times for a large offer on 2,000. Before, it was 667 times.
A small offer can do more, so an invite is also held to its quota's share over all its offers.

[Trimming](surplus.md) takes such copies back. All are placed, so each lot keeps the k that rank highest, and any other holder drops its copy once
it is over 85% full. Until then they take only room that nobody wants. The model covers holders that are all placed, and
`TestSurplusStaysUntilItsRoomIsWanted` brings six copies of every lot down to three on real processes. No cheating sender was run against it, and one that uploads
again gets the room again, at the cost of its own link.

None of these was built:

| Option | Why not |
|---|---|
| Count bytes over an even share of the whole network as borrowed, from a small pool | an honest upload is 5 to 19 even shares wherever it lands; one user of 500 relays would stall at a quarter full |
| Ask the keepers how many copies exist before signing | a round trip in every handoff, and a cheat that signs everywhere at once wins the race |
| Bar an invite whose lots have too many holders | volunteers who fetch unasked could frame an honest sender |
| Let only the delivery's highest-ranked relays take more than an even share | it bounds the cheat at any size, but the sender must then draw its pool by rank and not by room and load. It is the next step if trimming surplus is not enough |

## Orders

The budget exists so that a partition can't fill the disks. It was charged when an order was taken, so orders that
stored nothing spent it. Now it gets those back, and the orderer pays in what was lost: bytes read, or the link's time.
Charging the whole lot was the first idea. But a holder that reboots late makes a hundred honest orders needless at once,
and that would have shut its keeper out for hours. The debt is capped for the same reason.

The check of the link's queue was a second way in: six volunteers whose sources stall fill two minutes of a
100 Mbit/s link for ever. The first fix left out each mend once it was overdue. In the test with 20 stallers an honest order
was still refused after 40 minutes, since they added new mends as the old ones stopped counting. Now a volunteer's
whole queue stops counting once its oldest mend is overdue, and the honest order is taken at 20 minutes.
That rule alone let queues grow for hours on a full link; `collusion.md` has what replaced it.

"Endangered" could be checked against the keepers' lists, but uncounted copies can pose as sources there, and would then lower
a true order. It is bounded instead. So is a sender's "urgent", which used to outrank recipients and repair.

## Looked at, and left

| Table | Why one member can't use it against others |
|---|---|
| Checked tickets | a miss costs one signature check |
| Known releases, and hints of them | a miss has the record nodes asked |
| Lots with bad parity | a repeated rebuild is charged to its orderer |
| Pushes | what is not pushed is pulled |
| Announcements waiting | one for each delivery held |

Replies are not metered, so slow readers of large lookups are bounded only by their address's connections.

Rebuilds take turns by the row. Twenty volunteers and a sender together can still slow an honest rebuild on a relay
to a row in each round of theirs; its keeper then orders it elsewhere.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### Accounts

Keys cost nothing, so what a relay has is charged to accounts.

| Account | Pays for |
|---|---|
| a sender's invite | the lots, space, pieces in, pulls and parity of all its offers, their recipients' turns and audits, and the work of keeping them |
| a volunteer | its relays' orders and the pulls that follow, their turns, audits, follows and messages |
| an address (for IPv6, a /64) | connections, and large messages from others than relays |

Most limits follow one rule. Three quarters go to whoever comes first. The last quarter is for accounts that hold
one item, or under a 32nd of that quarter. Before that, an eighth of the deliveries, lots, slots, rows, turns, pulls
and peers is set aside for repair, and a twentieth of the space.

### Reservations

| A sender's lot is refused when | As |
|---|---|
| the relay has its share of the offer: 3 even shares of all volunteers, or 2 of an upload's spread if that is more, and at least a stripe's parity | `full` |
| the invite has 1 GiB more than 3 even shares of what its quota pays for, and than this offer's share | `full` |
| the invite is past the rule above for deliveries, or for lots under a 32,768th of the capacity | `full` |
| the invite has its share of what is reserved and unsigned: 2 TiB divided by the volunteers, or by 100 if there are more, and at least 8 lots | `busy` |
| no slot or row is free, and no other invite has more of them | `busy` |

A relay with more room than the median volunteer takes that many times more. When slots or rows run out, the invite
that has most loses an unsigned lot, and its sender places that again.

### Orders and their budgets

| What | Limit | Charged to |
|---|---|---|
| Lots stored by mends | a quarter of the capacity (at least 2 GiB) at once, and as much again each hour | the relay; volunteers share it by the rule above, as they do the queue and the free space |
| Mends that store nothing | 1 GiB, and as much again each hour; past half of it, one order at a time | the orderer alone: the bytes read, or what the link could have moved meanwhile up to the lot's size, and at least 4 MiB |
| The wait for the link | 2 minutes, or 8 for an endangered lot | the orderer's own queue, and others' as below |

| Another volunteer's queue counts | while mends use over three quarters of the link | otherwise |
|---|---|---|
| Usually | in full, a rebuild as 64 lots | for no more than the orderer's own, until it is overdue |
| If its mends lately took an eighth of an hour longer than the orderer's | for no more than the orderer's own | not at all |
| If it is past half of its waste | not at all | not at all |

Volunteers take turns to start mends. "Endangered" is the orderer's word, so it only moves a lot ahead of that volunteer's others.
A wave's orders, other than endangered rebuilds, count only against each other.

### Every limit

| What | Limit | Past it |
|---|---|---|
| Lot files, partial and reserved ones included | the capacity, less 0.5% (at most 16 MiB) for other files | `full` |
| Lots; deliveries | 131,072; 8,192 | `full` |
| Lots filling; their rows | 4,096; 131,072 | `busy` |
| Pieces from senders | 32 MiB; a part waits 30 s for the rest, or 10 s once its connection has closed | `busy` |
| Pulls | 40 MiB, and 10 MiB for one lot; 10 MiB more for a rebuild | they wait |
| Parity that is being built; its inputs | 20 MiB each | `busy`; they wait |
| Turns; pieces kept for other holders | 24 MiB; 16 MiB, for 3 s | they wait; it is read again |
| Wants and other open requests | 65,536; 4,096 for one key, and 1,024 on a connection | `busy` |
| Lots that others follow | 131,072; 512 followers of one lot, 32 of them of one account | `busy` |
| Audits | 8 MiB | queue |
| Messages over 16 KiB, counted as they arrive | 12 MiB for relays on the roster, 12 MiB for all others; 16 KiB in 5 s | queue; cut off |
| Each queue | 256 requests, 1 s | `busy` |
| Mends | 512; 16 running, and one for each further volunteer; one rebuild at a time, and volunteers take turns by the row | `busy` |
| Holders followed | 512 | left out |
| Connections | 1,024 inbound, of which 320 idle for over 5 s; the last quarter is for addresses with at most 16; 256 idle outbound | an idle one is closed, of the address and key that have most |
| A reader's pace | 128 KiB in 30 s, more on a full uplink | it is cut off |

A queue serves the account that holds least, and every fourth turn whoever has waited longest.
The upload and download limits cover every socket.

`baton relay run` uses at most 4 threads for Go code. The garbage collector's limit is 176 MiB, or 16 MiB over what is in use.
Its metrics start with `baton_relay_`.
