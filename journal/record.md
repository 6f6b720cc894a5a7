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

## Bugs found

- **A connection for every round.** A round does not wait for the slowest node, and HTTP/1.1 needs a connection
  for each call in flight, so nothing bounded the connections to a slow node. The package's tests, all at once
  under the race detector, ran out of 20,000 file descriptors. A client now has at most 32 calls in flight to a
  node, and the tests run four networks at a time; the two changes were not measured apart.
- **Three attachments, one node.** A recipient asks for three attachments at once, and all went to the quickest
  node, which needed a new connection: a whole extra round trip on a 200 ms link. Calls at one time now start at
  different nodes.
- **CBOR's null is a whole struct.** One byte decodes to a zero element, so a 32 MiB request could ask for
  gigabytes. Found by reading. `codec.List` refuses a list with more elements than its bytes can hold.

## Not done

- A read fetches the whole set from every node. That is 198 KB each for 40 recipients, and would be about 5 MB
  for 1,000. Asking one node for the statements and the others for digests would cut it to a fifth.
- bbolt writes to a real file, so the power-cut test builds crashed disks from images before and after each
  commit. It assumes bbolt's order of writes and syncs, and does not observe it.
