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
