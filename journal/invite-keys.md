# Invite keys, and invites for many

## The problem

Each of 2,000 volunteers needed an invite of their own, signed by hand with the root key. So that key could not stay offline,
and one form letter could not serve a club.

## Bounding a key

An epoch names an invite key and its limits. Roles, quota and expiry show in each invite. The count does not.

| Option | Against |
|---|---|
| Each record node counts the members of a key | A joiner needs only a quorum, so the count overshoots by n/q. It is one more thing to hand on in a change of epoch. |
| **Seats**: member i of a key has the serial H(key's serial, i), with i under the count | the key's holder must keep count, or its invites collide with each other |

A serial is spent once, so seats hold the count with no new state, even against a thief. A shared invite is a run of seats.
Quotas, shares, withdrawals and the roster all go by the serial, and needed no change.

## Finding a seat

Two who pick one seat can split its vote, and neither gets it. With 2,000 picking at random from 2,000, that would be usual near the end.

| Option | Against |
|---|---|
| One node hands out numbers | It is state, and a restart or a second such node repeats them. |
| Votes in rounds, as for rank keys and links | A lot of machinery, where the loser can just as well take another seat. |
| **Ask one node first**, chosen by the seat's number | A lying node can keep a fifth of the seats empty. If it is down, a race can spoil a seat. |

A relay takes its seat in `run`, not in `init`. `init` would either spend a seat and then fail on a bad flag, or leave a folder that
has none. Its key is then already on disk, so after a crash it finds the seat that it took.

A crowd of 2,000 on an invite with exactly 2,000 seats [all joined](roster.md#the-figures-in-full) in each of three runs, so no seat was spoilt. Two runs at 2eadbca
took 26 and 27 s. All were on loopback with every record node up; far links, and a race for seats while a node is down, were not timed.

## Who vouches

Whoever has a shared text can be all of its volunteers. So `--relay NAME --count N` is one volunteer, and independence takes the flag
`--volunteers`, by which the signer vouches. One seat for each source address was considered: it shuts out a carrier's shared address, and stops
no one who has a VPN. What remains is the bound, which is a key's count. Its default, 20, is the 1% of 2,000 that the simulated weeks bear.

Names are scoped by the key (`guild/ana`). Otherwise one key could share another's rank key, or put a studio's name in a proof.

## A seat whose first node is down

A test in which five volunteers share six places, with one record node down, failed in 3 of 59 runs on busy cores. Each seat has one node that is asked first, so that two racers don't split the vote.
When that node was down both went on to all the others, and could spoil the seat for good. They now turn to the same next node. A test of 30 such races failed five times in five before, and none in twenty after.
