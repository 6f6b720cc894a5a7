# Gateways: one name on port 443 for a whole network

## The problem

A model that tried baton as a post house found that Debian's stock Squid refused every node, since it allows CONNECT only to port 443.
Moving all nodes to port 443 helped only until the proxy had a list of allowed names, since relays are called by bare IP address.
So a network can name gateways, which pass connections on to its nodes.

## How the network names them

| Option | Why not |
|---|---|
| A field in the signed epoch | Released programs reject unknown fields in signed bytes. Adding a gateway would strand every relay that has not upgraded. It would also need the record nodes' operators to approve, and a handover of the record |
| A plain field in the first epoch's file | Links carry that file's hash, so it can never change |
| A setting of each record node, as the program's address is | Five operators must act alike, and a house that reaches only a gateway can't check the list |
| A relay with a flag, on the roster | Only members read the roster, and a proxy's administrator needs a short list that seldom changes |
| **A list of its own, signed by the root key** | chosen |

The list is a further key of the JSON file, which released programs skip. Lists are ordered by epoch and then by serial, so a new root key outranks anything that a stolen one signs.
The operator gives a list to the record nodes, and gateways repeat that every minute, so the record nodes needed no new merge. Users get it with the roster, at no extra round trip.

## How a caller proves its key

| Option | Cost |
|---|---|
| A plain note ahead of TLS, as a middle relay takes, with a signed challenge | It is not TLS, so firewalls that check port 443 for a handshake with an allowed name would stop it. Nothing binds the later bytes to the signature |
| TLS with the gateway, which both drop after the request | Saves one encryption, but a second handshake in the clear looks like an attack to the same firewalls |
| **TLS with the gateway, and the caller's own TLS with the node inside it** | Each byte is encrypted twice. The handshake's signature is the proof, so there is no new cryptography |

Each connection to a node has a connection to the gateway of its own. One shared connection would save handshakes, but one lost packet would then stall all flows, and the scheduler could no longer tell relays apart.

## Who may pass

The gateway asks the record nodes who pays for a key: a member for itself, and a sender for its links. It believes three of five, since one may lie and another may lag behind a revocation.
It asks again every minute, and cuts the connections of a key that is no longer good. While the record nodes are silent it keeps its last answer, as relays do.
A signed pass that the caller carries would have spared those calls, but it can't be taken back, and it needs clocks that agree.

Every key may reach record nodes, within the strangers' allowance. A refused key needs that too, or a revoked house would hear "the gateway refuses" and never "the sender has revoked you".

One who only looks at a link has a home that nobody knows, so it proves the link's key to the gateway. I assumed that record nodes index that key as they do a recipient's. They don't, and the first test failed on it. The caller now names the delivery as well.

Bytes take turns by sender, and among one sender's links by key, in the middle relay's own code. In fake time, at a limit of 1.6 MB/s, a member with 16 connections got 682 kB/s, one with 2 got 695 kB/s, and all strangers 197 kB/s.
Turns mean nothing unless the gateway is the bottleneck, so `--limit` is required.

## When a client uses one

A gateway's traffic costs its operator money, so direct calls come first, with a head start of 1.5 s. After three connections that only a gateway could make, with no direct one in the last minute, gateways come first, and one dial a minute tries the direct way again.
Without that memory, a firewall that drops packets would cost every dial 1.5 s, and a proxy would log a denial for each.

Each dial draws a gateway at random, so flows spread over all of them. Choosing the nearest would be quicker for small calls, and is not built.

## Restricted deliveries

A gateway can't see which delivery a connection carries. So the user's program keeps the rule: pieces, audits and listings go only through gateways whose region and volunteer the restriction allows.
Calls to record nodes carry no piece, and take any gateway. A look now brings the sender's widenings, or `widen` could not have helped a house that has not used its link.

## What distance and faults cost

These are single runs in fake time, with 100 MB over 20 Mbit/s, behind a firewall that drops packets. Of each difference, 1.5 s is the direct way's head start.

| Round trip | Way | `send` | `show LINK` | `receive LINK` |
|---|---|---|---|---|
| 80 ms | direct | 41.9 s | 1.4 s | 42.1 s |
| | gateways | 43.7 s | 3.5 s | 44.4 s |
| 250 ms | direct | 43.4 s | 4.3 s | 45.6 s |
| | gateways | 45.7 s | 7.4 s | 49.3 s |

## A frozen gateway

These are single runs in fake time, of transfers that need 60 s, and whose only gateway fails as another comes up.

| The gateway | A send loses | A receive loses |
|---|---|---|
| is killed | 5 s | 4 s |
| freezes, and each flow must be found stalled by itself | 47 s | 30 s |
| freezes, and the client watches the gateway as a whole | 9 s | 8 s |

While a transfer passes a gateway and no connection has brought a byte for 1.5 s, the client shakes hands with it once more. If that fails within 1.5 s and another gateway answers, it closes all connections through the first.
The second gateway is the control: on a line that is full or down both are silent, and nothing is closed. A steady heartbeat would have needed a new message, and traffic while all is well.
Where a handshake takes over 1.5 s, no gateway passes for answering, and flows are found stalled one by one as before.

At first only a transfer started that check. An idle `watch` therefore kept its connections through a frozen gateway, and warned that it had no quorum.
Now a call that has had no answer starts the check too. Each call does so only once, since a node may rightly take long.

## At 1 Gbit/s

The goal was 90% of the link. In three runs of `scripts/through-gateways` with 3 GB, on a quiet 32-core machine, receives got 94.4 to 94.5%, and 94.8 to 94.9% when a gateway was killed. Sends got 85.4 to 86.5%, which misses it.

The sender uploaded 110.5% of the package, so nearly all the parity. With packets' headers, that alone bounds a send at about 87%.

My first guess was that eight relays have too little uplink to build parity. That was wrong: the cause was in the script. Its relays listened on loopback, and a sender takes such relays for its own machine, where building saves nothing. The script now moves them to another address.

Three runs of 3 GB followed, on commit 1d6aa715, each with three networks side by side on 32 cores. The host was busy: in each run of under two minutes, the cores waited 600 to 990 s in all for it.

| Relays | Uploaded, of the package | `send`, of the link | `receive`, of the link |
|---|---|---|---|
| 8 | 104.7, 105.4, 105.7% | 88.6, 74.9, 78.7% | 82.8, 88.3, 90.7% |
| 16 | 104.4, 106.0, 105.2% | 88.1, 74.9, 80.3% | 82.7, 89.4, 90.4% |
| 32 | 104.8, 104.4, 104.7% | 87.9, 72.8, 79.9% | 81.9, 89.1, 90.3% |

The three networks were slow together, and the receives fell too, so these rates say more of the host than of baton. The number of relays made no difference.
At 105% the bytes allow 91% of the link. A sender mostly keeps the parity of its last 10 s, which would explain most of the 5%, so a longer send should do better.

It did. Three runs of commit 7446f94e had 6 GB, and one network at a time. No other commit ran in turn with them, since the figure is against the link.

| The cores' wait for the host | Uploaded, of the package | `send`, of the link | `receive` | With a gateway killed | Gateways' CPU for a GB |
|---|---|---|---|---|---|
| 627 s | 102.8% | 89.5% | 90.6% | 93.3% | 6.3 s |
| 221 s | 102.6% | 91.5% | 94.4% | 94.6% | 6.1 s |
| 42 s | 102.4% | 92.8% | 94.9% | 94.9% | 5.1 s |

Two sends of three met the goal, and the miss came with the longest wait. The extra upload is about 150 MB at both sizes, which fits the parity of the last seconds.
The gateways took more CPU than the 4.1 s of the first runs. I did not look for the cause.

On a machine with a load of over 100, single sends of 300 to 1,200 MB at 200 Mbit/s still uploaded 107 to 112%. I did not trace why.

Three more runs of 6 GB, of commit d004e836, had a calm host: the cores waited 10 to 19 s in all. The sends got 92.4, 92.8 and 92.9% of the link, and all six receives 94.7 to 94.9%.
The gateways took 3.2 to 3.6 s of CPU for a GB. Nothing had been changed to gain that, so the earlier miss and the higher CPU were probably the host's.
