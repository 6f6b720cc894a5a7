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

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

Five nodes in one process over loopback, on a 32-core Xeon that was running other work (load average
over 80), so the times are upper bounds.

| What | Figure | Command, in `internal/role/recordnode` |
|---|---|---|
| Proof of 8 TB to 40 recipients, with all their progress | 277 KB | `go test -v -run EightTerabytes` |
| The same with attachments, for a roll call of six relays | 1.5 MB | the same |
| One recipient's proof; its traffic to find, collect, sign and prove: alone, or among 1,000 | 9.1 KB; 124 KB | `go test -v -run AmongAThousand` |
| One node's brief view of the 8 TB | 106 KB | the same |
| Admit and confirm; certify; read; complete (medians) | 9; 19; 4; 6 ms | `go test -run - -bench 'Delivery$' -benchtime 40x` |
| From the last completion until a relay can fetch the release (median) | 21 ms | the same |
| Start on 3,000 live and 27,000 ended deliveries, with catch-up | 27 ms | `go test -run - -bench Many -benchtime 1x` |
| Heap after that start | 1.6 MB | the same |

A sender's `status` takes one round trip more while it waits for recipients, to learn which are withdrawn.
A recipient of 40 small live deliveries, 200 ms from the record nodes. These are three runs each, on the
network of `batonlab far --size 1MB`, with the commands run by a script that stood in for `--baton`.

| Command | All nodes up | One node frozen |
|---|---|---|
| `status` | 0.64 s | 0.64 to 0.65 s |
| `inbox` with no news | 0.63 to 0.64 s | 0.64 s |
| `inbox` that reads all 40 | 1.66 to 1.67 s | 1.65 to 1.68 s |

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### What a set keeps

| Record nodes n | May lie, f | Quorum q | Peers that a starting node merges from | Nodes that two quorums share |
|---|---|---|---|---|
| 5 | 1 | 4 | 3 | 3 |
| 7 | 2 | 5 | 5, or 4 after 3 s | 3 |

| Statement | Author | In effect | Kept |
|---|---|---|---|
| offer | sender | with q votes | one; its hash is the delivery's id |
| recipients | sender | with q votes | 2,000 namings, of 1,000 different recipients; each is a statement of its own |
| seal | sender | with q votes | 64, all of one root |
| certificate | sender | with q votes | 64; the lowest number counts |
| amendment | sender | with q votes | 256; for each term, the highest number that names it counts |
| revoke | sender | with q votes | 4,000, of one recipient each |
| cancellation | sender | with q votes | 64 |
| link claim | a link's key | with q votes | the highest bid, and the final claim |
| collected | a named recipient | at once | one |
| complete, the receipt | a named recipient | at once | one: it names delivery and root, and no time |
| progress | a named recipient | at once | one for each twentieth, the highest number |
| failed | a named recipient | at once | one, the highest number |
| release | record node | q of them release | one for each node |
| stamp | record node | see times | one for each node and statement, the earliest |

A set holds only statements in effect, each with exactly q votes if it needs them. The sender's are
bounded because a node stops voting at the limit. For the others, a better statement replaces a
worse one, so no author can grow a record or make it unreadable.

Only a naming that gets its votes before the release reopens a delivery that is `delivered`. A cancel then
just ends the grace. After a cancel or a release the nodes vote only for a cancellation, and if q-f of the release's votes say
"delivered", whoever is named afterwards counts as revoked. A recipient who has the package may still sign, and
that alone can turn `cancelled` or `expired` into `delivered`.

Commands with one key may give their statements the same number. Each changes only what it names, so all take effect.
If two name the same term or recipient, one counts as the later. A command reads the record after its write, and fails if
it has been overtaken.

### Writes and reads

A client goes on as soon as it has q answers, and gives the other nodes 2 s more in the background.
If a node lacks what a statement rests on, the client reads the record and passes it on.

When some nodes refuse and the rest of a quorum is silent, the client tries again after 2 s. That wait
doubles with each try, up to the round's 12 s, so a liar's refusal can't keep cutting off a slow node.
The error names the silent nodes first, and then the refusals.

| Before it votes for | A node checks |
|---|---|
| an offer | the invite, the quota and the network's room |
| recipients | each ticket, and that both wrapped keys came |
| a seal | that the lot roots give the root, and that it knows no seal with another root |
| a certificate | each receipt's signature, nonce and lot roots, and k credited copies of every lot |

Copies are credited by the volunteers on the node's own roster. A relay that left it within
`relay_down` (30 s at least) still counts, and one whose invite is withdrawn does not.

Only a proof needs every statement, and signatures for the write-back. Other reads are **brief**: nodes
leave out spare stamps, and the progress that a recipient's later progress has outdated. Such reads write no stamps back. A node is sent only what it lacks,
and one that turns out to lack nothing counts as soon as its reply comes.

Finding a delivery by the start of its id is one call: a node with one match encloses its view. Of a view over
12 KiB each node gives one share and names the other entries, so the record crosses the reader's link once. If a
share is late by a round trip, the other nodes are asked for it. A recipient also gets the lot roots, up to 16 KiB,
and the signers for the first stripe. It uses those if f+1 nodes name the same.

A listing (`inbox`, `sent`, `watch`) gets each node's digest of every set. The home keeps each status with the
digest that q nodes gave before it was read, and it stands while q nodes give that digest. The
other records come in one call to each node for every 256. A listing gives up after 11 s, and keeps what
it has read for the next. Of a list of 128 or more, the home sends sums of 64 parts, and gets only the parts that differ.

The sender and record nodes see a whole record, and a recipient its slice. All others get a signed empty
set, as for a delivery that does not exist, and q empty sets mean "not found". An empty set beside a
full one may come from a node that does not know the reader yet, so the reader passes the record on
and asks again.

With `status --node`, that node does these steps under the reader's nonce, and the reader checks all
the signatures.

A node hands a recipient a wrapped key only after a quorum read of its own shows that the recipient is
not revoked and, for the package key, that its `collected` is on a quorum. It refuses a recipient whose
invite is withdrawn, and after a cancel, one who is not complete.

A client asks f+1 nodes for an attachment at once, those of its last quorum first.

### Round trips

| Step | Round trips | Why no fewer |
|---|---|---|
| Connecting | 2 | TCP and TLS, to all nodes at once; the roster and recipients' keys come beside the first call |
| Admitting an offer | 1 | its confirmation runs beside the upload |
| Seal and certificate | 2 | votes that are not written back are no part of any read |
| Finding and reading a delivery | 1 | 3 for a large record while a node is silent |
| A listing | 1, or 2 with news | |
| The listing key | 1, and 1 among the nodes | a revocation may have missed the node that is asked |
| The package key | 1, and 1 among the nodes | the request carries `collected`, which the node must see on a quorum |
| `complete` | 1 | |
| A proof, within `gossip` of a handoff or receipt | 2 | q nodes must sign for the same stamps; 3 if the statement had reached fewer than 2f+1 nodes |

With q healthy nodes, one that is dead, frozen or lying adds none. There are two exceptions, of one round trip
each: a liar can make a proof need a write-back, and can cause reads that occupy the client's connections.

### Merges, calls and the store

Every delivery and invite has a digest in an index. The index is cut into 4,096 shelves in 64 racks, each
with a sum that every commit keeps up to date. Every `gossip`, a node sends each peer its 64 rack sums
(2 KB), and follows the differences down to the items. It fetches other items from each peer at once,
and then the attachments that did not come with them. It checks every signature, unless f+1 nodes, and two at least, hold a released
delivery byte for byte as it came. It leaves out what only a later
version can read, and what rests on that, and warns. For those statements it is like a node that has missed a write.

At every start a node finishes such a merge with enough peers, and adopts their open proposals, before it
votes or answers. Nodes serve merges while they start, so a whole network can start at once, in any order.
Seven nodes start with two gone, but an old disk then counts among the f. A node that has never caught up on its store needs all five peers,
so a new network answers once four of five nodes run, or six of seven.

Only members and record nodes may send more than 64 KiB, and such requests share 128 MiB, of which one
caller gets 32. At most 1,024
writes wait for the disk; more are refused. A client has at most 32 calls in flight to one node, and gives a
round 12 s, plus time for the attachments that it sends. A read fetches the record from every node,
and for the sender that is up to 3.2 KB a recipient, and a proof 7.6 KB. So its proof for 1,000 recipients needs a link of several MB a second.

`record.db` in the node's store is a bbolt file. One goroutine commits all the writes that arrived during
the last commit, with no added delay. Readers see only what is synced. At a start, and after a commit that fails, the
node drops the file from the system's cache and opens what the device holds; if it can't, it exits. A start also
checks the structure of a file of up to 256 MiB, and a node that comes upon damage later exits. Then move the file away: the node starts empty and catches up.

A start reads only `meta`, `live`, `withdrawn` and `sums`. Records are loaded on demand into a cache of
60,000 statements. No statement is ever deleted: `status` and `proof` work after a release.
