# Reach: carrying deliveries on relays with no inbound port

Half of the volunteers have no inbound port, and until now such a relay was "unreachable" and got nothing. The present design and
figures are in `docs/reach.md`. Figures here are from `batonlab seeded small-homes --seeds 2` unless said. Two seeds are 108 sends and
186 receives, so a p99 is the worst or second worst transfer, and differences under 0.05 are noise.

## One dialler, below the machines and the calls

An outbound-only relay's address is a list such as `via 192.0.2.1:7440,via ...`. It travels wherever an address did: roster, roll call,
orders. The dialler turns it into a plain connection on which the caller is the client of TLS, whoever opened the socket. So custody, audits, repair, drains
and the record nodes' dial-back ran on such relays unchanged, at the first try.

| Chosen | Instead of | Why |
|---|---|---|
| Middle relays' addresses in the entry | their ids, looked up in the caller's roster | Calls and machines have a `Peer` and no roster. A caller need not know who the middle relay is, since it trusts it with nothing. |
| A note in the clear, ahead of TLS | a call to the middle relay, inside TLS | A round trip and a handshake fewer, and no second layer of encryption. The price: a caller is known only by its address. Keys cost nothing, so that is all that a user could be charged to anyway. |
| A splice is a call-back to the middle relay | streams multiplexed on the attachment | One mechanism, and each flow keeps a TCP connection of its own, which the scheduler needs on far links. It costs a round trip and a half between relay and middle relay, so those are mostly of one region. |
| The attachment is a held poll | a stream with pings | It is an ordinary call, and its own sign of life. |
| Middle relays are drawn, and replaced after 3 to 9 hours | keeping each while it works | Colluders who stay would collect attachments as honest relays leave, as they would copies. |

None of the alternatives was built. Hole punching was not either: what is left of the stretch is not in the splices.

## Mapping ports

`huin/goupnp` and `jackpal/go-nat-pmp` do UPnP and NAT-PMP. PCP's one request is 70 lines of ours: Tailscale's mapper, which has all
three, needs a newer Go than ours. Renewing every 30 s replaces listening for a router's announcements, which UPnP routers don't send.
The rule "only when the record nodes see an address that is not this machine's" keeps every test on loopback from sending a packet to a real router.

Against miniupnpd 2.3.1 at `--time-scale 60`, a mapping was back 1 to 5 s after the router's restart, and 0.5 s after a new address. A relay whose router stopped
mapping was outbound-only after 15 to 17 s, of which 8 s is a dial-back that runs into silence.

## Who gets which lots, and who is asked

TABLE

## The idle relay

The busiest of 500 took 0.54% of a core in my runs (1.1% in the earlier one, which had a third more lot files), and was a keeper of several deliveries.
Its profile was flat: TLS handshakes 27%, system calls 16%, the collector 8%, signing and proving 9%. Resumed sessions could have saved only the certificates' signatures.
Nearly all of it was probes, each on a new connection, at 32 a minute for each delivery, though the roster finds a dead relay sooner and
audits are due only every 10 minutes. Past 64 holders a keeper now sends only the probes that are audits: 0.14% and 0.17% in two windows.
The price is that one keeper misses a holder which only it can't reach after 11 minutes, not 3. A delivery on more than 370 holders is probed as before.

## Light connections

A server that was short of connections closed the longest idle one, so one member's many light connections pushed out a sender's quiet one. It now closes
one of the address, and there of the key, that has most idle ones. I first meant to weigh all open connections, which would have closed the handshakes of
a recipient whose other connections were busy.
