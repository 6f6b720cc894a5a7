# Reach: carrying deliveries on relays with no inbound port

Half of the volunteers have no inbound port, and until now such a relay was "unreachable" and got nothing. The present design is in
[the manual](../docs/design/custody.md#relays-without-an-open-port). Figures here are from `batonlab seeded small-homes --seeds 2` unless said. Two seeds are 108 sends and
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

None of the alternatives was built. [Hole punching](hole-punching.md) came later, and only for recipients: the senders that are left behind are the slowest, and pay for handshakes with more holders, not for splices.

## Mapping ports

`huin/goupnp` and `jackpal/go-nat-pmp` do UPnP and NAT-PMP. PCP's one request is 70 lines of ours: Tailscale's mapper, which has all
three, needs a newer Go than ours. Renewing every 30 s replaces listening for a router's announcements, which UPnP routers don't send.
The rule "only when the record nodes see an address that is not this machine's" keeps every test on loopback from sending a packet to a real router.

Against miniupnpd 2.3.1 at `--time-scale 60`, a mapping was back 1 to 5 s after the router's restart, and 0.5 s after a new address. A relay whose router stopped
mapping was outbound-only after 15 to 17 s, of which 8 s is a dial-back that runs into silence.

## Who gets which lots, and who is asked

The workload is `small` with as many relays again that are outbound-only, so the reachable uplink is the same. Other work on the engine landed between
the rows. Only the third (dd913de) and the last but one (61f8c37, with a second more of patience) were committed.

| Design | Sends p99: under 60 s, longer | Receives | Spliced | Stored on them |
|---|---|---|---|---|
| `small` itself | 1.49, 1.12 | 1.17, 1.05 | | |
| The first holder is reachable; a spliced one is used only if no other works | 3.37, 1.54 | 5.73, 3.11 | 7.9% | 39% |
| A lot that would end late calls on its spliced holders; call-backs count as direct; the bug below is fixed | 1.44, 1.16 | 1.18, 1.25 | 8.5% | 50% |
| Parity enters at a reachable holder too | 1.41, 1.17 | 1.16, 1.21 | 6.6% | 50% |
| **Two reachable holders for two lots in three; a splice comes before a rebuild** | 1.37, 1.16 | 1.14, 1.03 | 5.0% | 42% |
| The same, and only recipients splice for lateness | 1.45, 1.14 | 1.12, 1.04 | 4.8% | 42% |

The last row gains too little for a second rule. Those two seeds were lucky: six others splice 8.7%, and **the goal of 5% is missed**. On seeds 3 and 4:

| Spliced, over what recipients fetch | For relays | For senders | For recipients | Frames without data | All |
|---|---|---|---|---|---|
| As it is | 3.9% | 1.6% | 1.6% | 0.3% | 7.4% |
| With no relay that reaches only half of the others | 1.6% | 1.7% | 1.5% | 0.3% | 5.1% |
| Waiting for a reachable holder that is busy or lags (not kept) | 3.7% | 1.4% | 2.0% | 0.4% | 7.4% |

So a third is holders that can't reach their lot's one reachable holder. I guessed wrong that the senders' part came from busy holders. What a sender splices,
the lot's other outbound-only holder probably splices again, so that is the part to trace next.

- **A piece that a spliced holder had begun was stranded** when a reachable one turned up: the rule took the row from one, and the piece was bound to it. Mends hung
  until they were ordered again. I saw it as a drain that took 20 s and not 2.
- **The 1.25 was rebuilds.** I had priced a splice with its share of the lot's bytes at a busy link's rate, so a download gave up on the lot and rebuilt it first,
  and wasted a quarter of the package. A splice is now priced at its dial.
- **Costs could not steer the mix.** Whatever a second outbound-only holder cost, evening out a stripe gave them half. A slower pace gave them 36% among 60 relays and
  nothing among 2,000, where it scaled the cost of a shared region. A rule by the lot's number gives 43 to 44% on 8, 60 and 2,000 equal relays.
- **120 relays are not "few".** Placement favours fast links only on rosters of up to 64, so doubling the roster changed the regime. It now counts the reachable ones.
- **A sender never followed a holder to a new address.** One run in twenty behind real routers hung on that. The address was updated, but nothing told the scheduler.

Real processes show a gap that the seeds don't, and I have not found its cause. The machine was never quiet. These are medians of single runs of `batonlab play`:

| Load | `tiny`: short sends, receives | `tiny-homes` | Spliced |
|---|---|---|---|
| 40 to 110 | 1.19, 1.07 | 1.42, 1.18 | 7.8% |
| 80 to 160 | | 1.84, 1.30 | 10.4% |
| 170, side by side | 3.47, 1.35 | 5.13, 2.31; three receives timed out | 38% |

Twice as many relays cost the rig more, so part may be the machine. In the first row a middle relay was replaced only when it had stopped; a starved run replaced many for failed trials. The seeded host models neither
polls, trials and dial-backs, nor a slow dial's tries at further middle relays. Look there first. A run of `small-homes` was starved, and stopped.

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

## On real machines

On one machine that was 90% busy with other work, `tiny-homes` gave medians of 1.42 and 1.18 for short sends and receives, against 1.19 and 1.07 for `tiny`.
That was the machine: on ten quiet ones the medians of `small-homes` were within 0.03 of those of `small`, on both seeds.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

`small-homes` is the workload `small` with as many relays again, all outbound-only. From
`batonlab seeded small small-homes --seed 1001 --seeds 6`, at commit 61f8c37:

| | `small` | `small-homes` | Goal |
|---|---|---|---|
| Senders' p99 stretch: under 60 s, longer | 1.545, 1.166 | 1.550, 1.191 | within 0.03 |
| Recipients' | 1.130, 1.037 | 1.116, 1.053 | within 0.03 |
| Stored on outbound-only relays | | 42% | 40% |
| Spliced for anyone, over what recipients fetch | | 8.7%; 5.3 to 12.4% by seed | under 5%: **missed** |

`batonlab play` puts those relays behind real address translation. On ten machines, one run each, as the worst of `small` and of `small-homes`:

| Seed | Senders: 20 s, 60 s or more | Recipients | Stored | Spliced |
|---|---|---|---|---|
| 1002, at 9831f8a | 1.60 and 1.38, 1.32 and 1.20 | 1.15 and 1.13, 1.07 and 1.06 | 40% | 7.4% |
| 1001, at c7b8a48 and 6f10629 | 1.92 and 2.44, 1.29 and 1.30 | 1.19 and 1.30, 1.06 and 1.10 | 41% | 16% |

The medians are within 0.03 in both. The worst transfers differ by more than that in either direction.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

A relay asks its default gateway by PCP, NAT-PMP and UPnP, but only if the record nodes see it at an IPv4 address that is not its
machine's, and it does not listen on loopback. The lease is 10 minutes. It is renewed every 30 s, since a router that restarts
tells nobody, and given back when the relay stops. A router that maps nothing is asked less and less often, and at least every 10 minutes.

Such a relay holds one poll open at each of three reachable relays of different volunteers, mostly of its own region. The record
nodes call it through each, and list those that work as its addresses: `via 192.0.2.1:7440`.

| Caller | Gets | How |
|---|---|---|
| A reachable relay | a call-back | A middle relay passes on the caller's id and a token. The relay dials that id's address on the roster. |
| Anyone else, or a relay whose call-back fails | a splice | The middle relay has itself called back, and joins the two connections. |

Either way the caller then shakes hands with the relay itself, so a middle relay sees only TLS. No request holds an address: a
middle relay can reach only relays that are attached to it, and those dial only relays on the roster. A dial tries the middle relays
in a random order, the next as soon as one fails or has taken 1.25 s.

A relay replaces a middle relay that misses two polls, which takes 25 s at most, or that leaves the roster or drains. It also replaces one
through which neither the record nodes nor its own call, every two minutes, get through. All are replaced after 3 to 9 hours, so that
colluders can't gather by outstaying the others.

| At a middle relay | Limit | Shared by |
|---|---|---|
| Spliced bytes | half its uplink, and its volunteer's limits | the callers' addresses, in turns |
| Splices | its connections | the callers' addresses |
| Attached relays | 256, and one for an invite | their volunteers |
| Callers waiting for one relay | 128 | their addresses |

- Keepers are reachable, and so is a lot's first holder, to which the sender puts its pieces.
- A lot with no reachable holder is short, and gets one. Two lots in three get two.
- Readers ask an outbound-only holder only for what no reachable one gives in time.
