# The roster: who is up, for 20,000 relays and 8

## The problem

Every node needs the list of relays, and one of five record nodes may lie. On 8 relays a test wants
news within a second. On 20,000, whatever one relay says is repeated to all, five times over: a whole
view is 2.5 MB (measured), so polling whole views every 15 s would be 3.4 GB/s from each record node.

## Choices

Only the chosen options were built; the others were ruled out on paper.

| Chosen | Instead of | Why |
|---|---|---|
| One held poll per record node, which is also the heartbeat | A check-in timer and a polling timer | News arrives at once, and an idle relay costs 104 B/s whether the network has 8 relays or 500. |
| A log of changed ids, answered with their present state | Hashes of buckets of the view | Buckets need no cursor, but with tens of changes a second most would differ at each poll. A delta of present states also fits any follower in between, so a refresh can race a poll. |
| A new epoch at each start, which names the saved state that it continues | Keeping the version counter | A node back on an old disk would reuse version numbers for other changes, and followers would differ for good. A new epoch alone would send every relay a whole view after each upgrade. |
| Views authenticated by TLS | A signature on each view, as first designed | Nobody forwards a view, so the signature would prove nothing that the pinned key doesn't. |
| f+1 views must agree on the whole entry | f+1 list the id, take any entry | One liar beside one honest node could otherwise move a relay's address. |
| The roster holds the IP address that answered | The relay's name | A name can be pointed at a private address after the check, and every peer would then call it. |
| Absence counts only in settled views | A starting node refuses to answer | After a restart of the whole network nobody would answer for a minute. |
| A relay joins on record, which binds its invite for good | A note at each record node, dropped after 72 hours of absence | We first chose the note, to bound the table. Then the invite admitted a second key after 72 hours, and at once after the nodes' disks were replaced in turn. The table is bounded by the invites that were signed: 200 relays took `record.db` from 64 KB to 2 MB. |
| The roster is for members | Anyone with the network's file | Auditors have that file, and got every volunteer's name and address. |

## What went wrong

- **A small disk made the network "full".** Following the operators' guide in network namespaces,
  four relays declared the guide's 300 GB on a disk with 70 GB free. A 5 MB send then waited for
  ever: "there is room for 0 B". Admission takes capacity minus free space as used, so the relays
  looked 77% full, above its limit. No test had a capacity above the disk's room. A relay now declares
  only the capacity that it has.
- **Idle cost is wake-ups, not work.** We guessed 0.15 ms for a poll. With 500 relays at time scale
  60, a record node spent 20% of a core on 250 polls a second, and an idle relay 1.44% against a goal
  of 0.5%. Holding polls twice as long, reading the relay's report less often and dropping a timer
  after each poll gave 1.23% and 15%: less than hoped, because the keeper's and the relay's own
  scaled timers were waking too. Slowing the relay's idle loops gave 0.79% and 7.9%, and letting the
  keeper and the announcer sleep while they have nothing gave 0.18%. The machine's load differed
  between these runs (70 to 180), so the steps are rough.
- **Fine steps of free space.** On a small network any change of 0.2% was reported, and we suspected
  that for the record nodes' CPU during transfers. Steps are now coarse while the figure moves. During
  a 1 GiB send to 6 relays, one record node's check-ins fell from 12 to 6, its polls from 25 to 19 and
  its CPU from 0.16 s to 0.13 s. So the suspicion was mostly wrong; the change stays because it bounds
  the traffic of a busy network.
- **A merge is not incremental.** Five views of 20,000 take 79 ms. Merging after each reply would
  cost 2.6% of a core, so merges share the pace of the news. Merging only the ids that changed is the
  next step if that ever matters.

## Two families

On a dual-stack host a relay's calls leave by IPv6. The record nodes listed the address that they saw, a
send was called safe, and an IPv4-only recipient could fetch nothing. With four record nodes called at `::1`
and one at `127.0.0.1`, the relay was listed at `[::1]` alone. Only the chosen options were built.

| Chosen | Instead of | Why |
|---|---|---|
| The relay asks the record nodes, over each family, where it calls from, and tells all of them | Its interfaces' addresses | Behind a router those don't include the public IPv4 address. |
| | A check-in over each family | A node that is only called over IPv6 would never hear of the IPv4 address, and its own view judges roll calls. |
| Each family's address needs f+1 views by itself | f+1 equal entries | Three nodes that see IPv4, IPv6 and both agree on nothing, though each address has two witnesses. |
| A relay without IPv4 is listed, and does not count | Refusing it | It may hold the last copy of a lot. Listed, it is a source for repair. |
| Both addresses in one string | A list | Entries and peers stay comparable, and signed roll calls keep their form. |
| The second address starts after 250 ms unless TCP has connected | A race of whole handshakes | A handshake takes two round trips, so every peer more than 125 ms away would get two. |

## Checked by hand

On 13 network namespaces joined by a bridge, as a public network at time scale 1: the only holder of
a delivery moved to a new address, and another relay took its old one. The recipient had the file 28 s
later, with no restart. That is about the time in which a held poll on the dead connection runs out.
A relay whose inbound port was black-holed said why after 9 s.

## The dev cluster

- Ports from the kernel (`:0`) lie in the range of outgoing connections, which can take a stopped
  node's port. Ports are therefore picked below it, in blocks of 16. A block is taken only if all of
  it is free, so any live node protects its stopped neighbours without a file that outlives a crash.
- `dev down` ignores the process ids in `cluster.json`: tests restart nodes by hand, and ids are
  reused. It kills whoever holds a node's lock or runs its command.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

All nodes on one 32-core Xeon that other work kept at a load of 55 to 180, from
`baton dev up --relays N`. CPU is from `/proc` over 30 idle seconds, and bytes from
`baton relay status` on four relays. One run each. `dev up` does not include the relays' joins, which about double it.

| Relays, time scale | `dev up` | Idle relay, mean and most | Its traffic | Its memory | Record node |
|---|---|---|---|---|---|
| 8, 1 | 0.3 s | 0.14% and 0.18% of a core | 103 B/s | 24 MB | 0.4%, 26 MB |
| 500, 1 | 5.5 s | 0.10% and 0.17% | 104 B/s | 26 MB | 1.4%, 114 MB |
| 500, 60 | 8.4 s | 0.18% and 0.26% | 371 B/s | 27 MB | 8.7%, 104 MB |

2,000 volunteers with one invite are all on the roster after 27 s (26 to 35), against a goal of ten minutes. That is three runs of
`go test -run '^$' -bench TwoThousandJoin -benchtime 1x ./internal/e2e/volunteer` at commit 36ab009, on an idle 32-core EPYC. It starts
real relays, 16 at a time, over loopback, and needs about 35 GB.

From `go test -v -bench Merge ./internal/core/roster`, on the Xeon: a view of 20,000 relays
is 2.5 MB, a whole merge of five takes 79 ms, and filling a relay takes 24 reports.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### Views

| Call | From, to | Does |
|---|---|---|
| `/v2/roster/check-in` | relay, each record node | Shows the invite and describes the relay. Sent at its start, on a real change, and when the node asks. |
| `/v2/roster/source` | anyone, a record node | Returns the caller's own IP address. |
| `/v2/roster/dial-back` | record node, relay | On a new connection, the address must prove the relay's key and return its boot id. |
| `/v2/roster/watch` | members, each record node | Returns what changed after a cursor. A relay holds one open to each node, and that is its sign of life. |

A view is read only from its node, over TLS with that node's key pinned, so it carries no signature
of its own. It is shown to users and relays that have joined and are not withdrawn, to record nodes and
to the root key and its spare. Only listed relays get release hints.

- The relay must have joined, and its invite must not be withdrawn.
- It must pass the dial-back at one of its addresses, or through a middle relay. That is repeated on a new boot id, address or source
  address, and every 10 minutes. While it fails, the relay's polls don't count as signs of life.
- A silent relay is dropped. Silence is counted in the node's own sweeps, so its pauses and its clock
  don't count against relays.

A relay is listed at one IPv4 and one IPv6 address, as far as they work. Its copies count only if it or a middle relay answers
over IPv4, or over IPv6 on a network that is IPv6-only. Otherwise it is
**out of reach**: it serves what it holds, takes no lots, and is dialled back every minute.

- A relay whose `--addr` has no host calls the record nodes over each family, and learns from them where
  it calls from. It names both addresses to all of them.
- A node resolves names, and lists the IP addresses that answered. A public network refuses private, loopback
  and carrier-NAT addresses, whatever name leads to them. No network allows link-local ones.
- A caller tries the network's family first. It tries the other at once if that fails, and beside it if
  it has not accepted within 250 ms.

### The merge

With f record nodes that may lie, a merge needs 2f+1 **fresh** views: their nodes answered the last call.

| Case | Result |
|---|---|
| f+1 views agree on a relay's entry and on one of its addresses | It is up, at each address that f+1 of them give, with the median of their free space. The largest group wins, and a tie changes nothing. |
| At most f list it, and 2f+1 views are settled | It is dropped. |
| Anything else | It stays as it was. |
| Two relays show one invite, which takes more than f faulty nodes | The one with more views is up. |
| Too few fresh views | The last roster stands. A relay keeps it in `store/roster.cbor`. |

A view is **unsettled** for one silence period after its node starts, or turns a relay away while it catches up: what it lists counts, but not
what it leaves out. A node also starts from the view that it saved. So neither one restart nor a
restart of the whole network empties anyone's roster.

A record node that finds more than half of its relays silent at once suspects its own link. Its view
turns unsettled, and it waits two more minutes before it drops them.

A client returns as soon as 2f+1 views are settled or agree, and waits 300 ms at most for more.

### Pace and limits

The timers grow with the number of relays, n, so a record node's work is bounded at any time scale.

| | Rule | 8 relays | 500 | 20,000 |
|---|---|---|---|---|
| News goes out at most every | 2 ms × n, from 20 ms to 15 s | 20 ms | 1 s | 15 s |
| A poll is held for | `check_in`; at least 0.5 s and 8 ms × n; at most 15 s | 15 s | 15 s | 15 s |
| the same at `--time-scale 60` | | 0.5 s | 4 s | 15 s |
| A relay is dropped after | `relay_down`; at least two polls and 3 s | 60 s | 60 s | 60 s |
| the same at `--time-scale 60` | | 4 s | 11 s | 33 s |

A follower merges at the pace of the news, so a change takes up to twice the first row. A relay that
is called by one it doesn't know asks the record nodes at once. It has at most three calls open to a
record node, and retries with jitter.

Free space is reported in steps of a sixteenth of the capacity, finer as the relay fills. When it
stops moving, a network of under 256 relays hears a finer figure, and any network hears that a relay
is empty. A relay whose disk has less room than its capacity declares the smaller capacity.

A node remembers its last 16,384 to 32,768 changes, also across a restart. A follower that is
further behind, or that saw changes which a crash lost, gets the whole view. Followers that are
512 entries or more behind share a few replies, which are at most an eighth of the first row old. A
follower merges only the relays that changed, unless a node's view was replaced, or became or ceased
to be fresh or settled.

- A network holds at most 65,536 relays. [Bookkeeping](bookkeeping.md) has the figures for thousands.
- A record node needs an open file for each relay, and 1,280 for itself. At its limit it closes the
  longest idle connection. The last quarter of that limit is kept for addresses, or IPv6 /64 networks,
  that have at most 64 connections. A larger user's new connection then replaces its own longest idle one, or is refused.
- A new relay or client downloads every record node's whole view once, and every relay downloads
  that of a node which lost its disk.
- A record node must be able to call relays over the network's family. One that can't counts among the f.
- A relay that calls the record nodes over one family may take 10 minutes to notice a new address of the other.
- A relay set to a fixed IP address needs `baton relay set` and a restart to move.
- Capacity, uplink and backlog are the relay's own word. Admission heeds only what most volunteers say of repair,
  and caps the largest sizes.
