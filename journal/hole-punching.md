# Hole punching

Half of the relays have no open port, and recipients could reach them only through a splice, which costs a reachable relay as much as serving the bytes itself.
In a model of 2,000 relays, that bounded recipients to 38% of all uplink, where 79% was left after repair. The rules are in [the manual](../docs/design/custody.md#hole-punching).

## Libraries

| Library | Has | Verdict |
|---|---|---|
| `libp2p/go-reuseport` | the socket options that let two sockets share a port, for each system | **Used.** That is the only part of a punch that differs between systems. It needs only `x/sys`. Its last release is of 2023. |
| `go-libp2p` (DCUtR) | a whole punch, over TCP and QUIC | It works between libp2p hosts, over their own relays, identities and handshakes. baton would carry a second network stack. It also listens at both ends. |
| `pion/ice` | ICE, mainly over UDP | baton would need a reliable transport on top, and QUIC took about five times the CPU. It also needs STUN servers. |

The last two were judged by their designs, and not tried.

## The design

| Chosen | Instead of | Why |
|---|---|---|
| The ticket is shown once, inside TLS over a splice, and earns a permit | the ticket in the note to the middle relay | A ticket is good only with a proof of its key, and a note is in the clear. |
| Each later punch is a note and a ring, like a splice | a call over a kept splice, as in DCUtR | A download has hundreds of holders. A kept splice for each would double its connections, and a new one for each flow takes about nine round trips. |
| The permit travels in a ring's field for the caller | a new field | Released programs read a ring as an array of two. |
| Each end names its own IP address inside TLS, and the middle relay must see the same | the middle relay's word alone, or the other end's | Either alone could aim a machine's packets at a stranger. Now it takes both, and the rate is bounded. |
| A machine learns its address from two middle relays that agree | a record node | One port is used for both, which also shows whether the router changes ports. So a hopeless punch is refused at once, and a volunteer is told before any recipient comes. |
| The middle relay tells the nearer end later, by half of the difference in round trips | both at once | Then both first packets have left their own router before the other's arrives. That matters where a router answers with a reset. |
| A recipient never listens | listening at both ends | No user's machine takes a call, and no firewall asks its user for leave. The price is the pairs in which the relay's router changes ports and the recipient's lets everything in. |
| A relay also listens during a punch, unless it was set `--outbound-only` | only dialling | It reaches recipients behind routers that change ports, as offices have, if the relay's own router is lenient. |
| A direct dial is punched or fails, and the scheduler decides what follows | racing a punch against a splice in the dialler | A race delays the splice by its head start, and hides from the scheduler what it got. |

Guessing the ports of a router that changes them was left out. It takes hundreds of dials for each connection, which looks like a port scan and breaks the bound on the rate.

## Behind real routers

`TestPunchesThroughEveryKindOfRouter` puts a relay and a recipient behind each of seven kinds of router, made with nftables. The round trip between them is 90 ms, and 50 ms from each to a middle relay.
A trial build dialled each pair up to 20 times there:

| Pairs | Dials that worked | Time of a dial |
|---|---|---|
| The 38 that the design allows | 760 of 760 | 1.0 s for the first, which gets the permit; 0.39 s for later ones |
| The 7 in which the relay's router picks ports at random | none | refused in under 0.8 s, with no packet between the two |
| The 4 in which the recipient's does, and the relay's filters by port | none | 7.3 s, for a try through each middle relay |

All of those routers are Linux's connection tracking under different rules, and the paths lose nothing. So this says nothing of the share that works on the Internet.

**The first run failed for 12 of the 38 pairs**, all those in which the recipient's side answers with a reset and the relay's is silent. The cause was `--limit`. The link lets a short read pass ahead of the pieces
only if it does not fill its buffer, and the introduction was read in three exact steps. Each waited half a second for its turn, and by then the relay had used up its dials. One buffered read mended it, and took a dial from 2.0 s to 0.39 s.
A test with no download beside the punch would not have found it.

## What it gains and costs

[Performance](figures-up-to-f6dab36.md#hole-punching) has the figures, which compare the commit that connects the punch to the scheduler with its parent. Where the reachable relays were the limit, a download took 21.0 s in place of 28.7 s.
Where every punch failed, the medians moved by -2% to +0.4%, which is within the spread of the runs. Tries added up to 0.5% to the bytes on the link for 25 MB, and about 0.1% or less for 150 MB.

The outbound-only half gave 26 to 35% of the bytes in the first case, where half would have been best. I have not traced why. Placement gives them only about 43% of the copies, and a download of 20 s spends its first seconds without them.

## The fault runs

Those runs are on loopback, and told a connection's two parties by a node's port and the group that dialled. A punched connection has neither, so it would have passed through every partition.
The lab now learns a client's port from the first bytes of its note, marks the connection with the relay that dials it, and drops the resets that loopback would send at once. `TestFaultsStrikePunchedConnections` checks that.

Seeds 2, 3, 6, 7, 14, 15, 18 and 19 broke no promise, with 342 deliveries and 561 faults on live work. But they sent only 23 MB on punched connections in all, so they test those lightly.
Most of their packages are too small to pay for a try. Two attempts to get more failed, and are not kept:

- One more delivery of 24 MB, sent at the start. The faults held its send up for 29 s.
- The same, handed off before the faults by a second load. The lab's two loads got in each other's way. With hardly any faults, seed 6 then punched 10 MB, and seed 2 nothing.

I guessed that too many of the middle relays were liars. [A later look](fresh-look-gateways-and-punching.md#why-the-fault-runs-punched-so-little) found another cause, and added a scene that does punch.
On a quiet network with the same firewall rules, 25 of 25 punches worked, and a third of the relays gave a third of the bytes.

The test behind routers covers one fault itself: each hole closes without a word after 300 kB. In one run, a download that needs 8 s then took 8.5 s.
