# Hole punching

Half of the relays have no open port, and recipients could reach them only through a splice, which costs a reachable relay as much as serving the bytes itself.
In a model of 2,000 relays, that bounded recipients to 38% of all uplink, where 79% was left after repair. The rules are in [the manual](../docs/custody.md#relays-without-an-open-port).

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
