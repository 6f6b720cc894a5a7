# The record

## A set that an author can't flood

A record is a union of signed statements, and a reader must write back all that it saw. The obvious bound, a
cap on statements, breaks that: one recipient signs a thousand progress reports, nodes fill up with different
ones, no write-back succeeds, and nobody can read the record. A sender could do the same to hide a completion.
A cap is not a merge, so it was never built. Instead:

- Each statement of a recipient has a slot, and the better of two takes it. Sets merge in any order to the
  same bytes, with about 20 statements for each recipient whatever it signs.
- Slots don't suit the sender, since two honest commands may use the same number at once and both must count.
  Its statements enter a set only with q votes, and nodes stop voting at a budget. That is why a revocation
  takes votes, though it promises nothing.

A statement and its votes are one entry, named by the statement's hash alone. Nodes that hold different quorums
for it still have equal digests.

## Reading through one node

Signed views prove that an answer is fresh, but not that it was written back. A lying node could show a
completion that only it has, skip the write-back, and the next read would go backwards. So the answer also
carries the write-back's signatures, and a proof shows that a quorum has what it says.

A node shows a stranger an empty set. A node that has missed an `add` takes the new recipient for a stranger,
and its empty set could hide a completion that it has. An empty view therefore counts only if all q are empty.

## Simultaneous offers split the vote

Each node holds space for the first offers that it sees, and they see 24 offers in different orders. Space
lapses after `offer_hold`, but a sender that retries wins back its own minority. Measured with 24 senders, room
for 7, and retries after a random 0 to 200 ms; six runs each:

| | Admitted | Attempts |
|---|---|---|
| Space only lapses | 3, 2, 1, 3, 1, 0 | stopped at 10,000, after about 50 s |
| A refused sender frees its space at once | 7 each time | 32 to 108 |

The second costs a refused sender one more round trip.

## Merging

A change log with a cursor for each peer is the cheapest, but a peer back on an old disk reuses its numbers,
and that is the very case which catch-up is for. Sums over an index need no memory of the peer: an idle merge is
2 KB, and a start on 30,000 deliveries reads none of them.

An empty node took 97 s to fetch 30,000 deliveries, on a busy machine. The profile showed 68 s of CPU in checking
entries, on one goroutine for each peer. With the checks on all cores it took 68 s; the machine's load differed
between the two runs.

## What a query costs

On 1,000 machines 16 `inbox` commands took 15 to 18 s, and a record node used 0.75 of a core. That run's metrics
are lost, so the causes come from the code and from a small copy of the case.

- Every user ran `inbox` about every 2 s. Each run read every live record again, with a new TLS connection to
  each node for each of up to 16 reads. That is the cost which grows with clients times deliveries.
- The record for 40 recipients is 198 KB, mostly outdated progress. While they downloaded, the nodes would seldom
  agree on it, and then the reader sent all of it back, on a link that its own transfer had filled.
- The 11 s limit was extended for as long as records kept coming.

One recipient of 40 small deliveries, 200 ms away, on a busy machine. CPU is one record node's, over 40 runs, ten at a time.

| | `inbox` | CPU for each | `status` |
|---|---|---|---|
| One read for each delivery | 1.71 to 1.73 s | 43 ms | 0.84 s |
| All views in one call; a view enclosed with the list | 1.66 to 1.67 s | 8.3 ms | 0.64 s |
| And digests in the list, with statuses kept in the home | 0.63 s | 3.7 ms, the first ten runs without a cache included | 0.64 s |

I expected the batch alone to take `inbox` from 8 round trips to 4. It stayed at 8. The likely cause is slow start:
all the views now share one new connection to each node. Only not sending them helped.

The cache needs no signature. If q nodes gave a digest before a read, and q give it again later, then an honest node
has all that the read returned and nothing else.

## A liar's cost in time

A stale view used to cost a write-back, and an empty one a second read. I first planned to race those against the fifth
node's reply. It was simpler to let every round wait on the same five calls: the write-back then finds that the
fifth node lacks nothing, and is done. A proof still pays, as it needs that node's signature on the union.

Fault runs once showed sends waiting 50 s for admission beside a node that refused everything. Those logs are gone, but
one cause is in the code: after three votes and a refusal, the last node got only 2 s more, at every try. An honest node that
needed longer was never heard, and the only error to show was the liar's. The wait now doubles with each try. It can't simply be
the whole 12 s, because a sender that is refused for lack of room must free its space quickly.

One round for the certificate was ruled out by reasoning. Votes that are not written back are in no read, so the
sender would leave while recipients still see an upload. Nodes could swap votes among themselves, but they are as far from each
other as from the sender.

## Connections from one address

A fixed limit for each address must be high enough for an office or a carrier's NAT, and then protects little. So an address may take any
number until the node is three quarters full. After that, only addresses with few get more.

## Bugs found

- **A connection for every round.** A round does not wait for the slowest node, and HTTP/1.1 needs a connection
  for each call in flight, so nothing bounded the connections to a slow node. The package's tests, all at once
  under the race detector, ran out of 20,000 file descriptors. A client now has at most 32 calls in flight to a
  node, and the tests run four networks at a time; the two changes were not measured apart.
- **"There is no delivery", in mid-send** (fault seed 7102, five sends). A liar had signed for the offer without storing it, and
  an honest node that had missed it had a full disk, so it could not be given the record. Two nodes said "unknown", which is more
  than may lie. A node that could not be taught now counts as passing trouble. That was one run of ten; the 40
  runs after the fix (seeds 7110 to 7149) broke no rule.
- **Three attachments, one node.** A recipient asks for three attachments at once, and all went to the quickest
  node, which needed a new connection: a whole extra round trip on a 200 ms link. Calls at one time now start at
  different nodes.
- **CBOR's null is a whole struct.** One byte decodes to a zero element, so a 32 MiB request could ask for
  gigabytes. Found by reading. `codec.List` refuses a list with more elements than its bytes can hold.

## Not done

- A read fetches the set from every node. Asking one node for the statements and the others for digests would
  cut it to a fifth, but costs a round trip whenever that node is behind or lies.
- bbolt writes to a real file, so the power-cut test builds crashed disks from images before and after each
  commit. It assumes bbolt's order of writes and syncs, and does not observe it.
