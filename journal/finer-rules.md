# Finer rules

The manual had grown to 28,000 words, much of it thresholds and special cases that only someone who changes that code needs.
A reader could no longer find the design among them. Cutting them would have lost their reasons, and shortening them had made them unreadable.
So the manual keeps each design, and every limit that a user or an operator can meet. The rest is here, in the manual's words as of commit 6ec1dfb, and of 7fa8ceb for the data path. The code has the present numbers.

## The data path

### Parity

The sender computes and signs the hash of every parity piece, but usually leaves the upload to a **builder**: a holder with a fast link, which pulls a row's pieces, from outbound-only holders first, and computes the parity again.

The sender uploads parity itself when that ends sooner: for the last rows, when the relays can't keep up, when its own link is not the limit, and when builders fail.

### Holders that fail

Each copy has one clock: the age of the oldest thing that its holder owes. The limit follows the waits that have lately ended, up to about a minute, so a jam makes nobody late. They count only while the send as a whole advances.
A holder is late if it is over the limit and the send would have to wait for it, or if it gains nothing for 10 s more.

| A holder that | Then |
|---|---|
| alone has two rows of a lot, while the end is far | gets no new ones until it has passed them on |
| is late with a row that nobody has passed on, or with any row while relays have queues | gets its missing rows from the sender. A holder that alone had the row gets no new pieces for a while |
| is late with anything else | gets a spare holder beside it. Those that sign first stay |
| answers no ping | loses the lots that it was filling after 10 s. It keeps signed ones through a reboot: for two minutes, while the roster lists it and the end is far |
| is overloaded or full | gets nothing until it has room |
| signs for what it can't show | is used again only if no other relay can take a lot, after a wait that grows with each lie, and must pass eight audits |

What a send wants is worked out from the copies that it has now, and a holder that is stuck is told everything again on a new connection. So nothing waits that a rerun would finish.
If all holders fall silent, the sender suspects its own link and blames none.

### Connections

A sender or a recipient has at most 496 for pieces. A sender has none to a holder whose lots are all signed, until the roll call. If it needs more holders than that, or than its router or its limit on open files allows, they take turns.
It then uploads the parity itself. Where a pass of the roll call takes over 10 s, receipts may be older by that time, up to two minutes.

### Reads and writes on a relay

It needs no record node to accept a lot, since the request carries the offer and a quorum's votes.

It takes copies from outbound-only holders first, unless they fall behind, a send is near its end or the lot is endangered. So placement deals those evenly over the lots.

It reads whole pieces into the system's cache, or four at a time for readers who take runs. The scrub reads past that cache, and takes up to a week while the store is in use.
Any error of a read counts as damage, but for a shortage of descriptors or memory. After a failed write the relay offers no room until a probe has written as much.

If the link is slower than declared, TCP shares it by connection instead.

### Shares

Three quarters of most resources go to whoever comes first, and the rest only to those who hold little. Repair has an eighth of the slots and a twentieth of the space to itself.

| One relay has at most | Limit |
|---|---|
| Lots; deliveries | 131,072; 8,192 |
| Lots being filled; repairs queued | 4,096; 512 |
| Inbound connections | 1,024 |
| Threads for Go code | 2, and one more for each 2 Gbit/s of uplink, up to 8 |

Every other queue and buffer is bounded too, in `internal/core/share`, `internal/engine/hold` and `internal/role/relay`.

### Receiving

A relay that gives wrong bytes becomes a last resort, and is audited so that it finds its own damage.

Only record nodes that have kept their disks since the handoff can say that no relay has left. If fewer than f+1 have, a receive whose holders are empty waits, and `status` tells of the loss.

Pieces are fetched in bands of four rows, a lot's band from one holder unless the lot falls behind. In a package of four stripes or more each recipient starts at its own, unless a huge file goes to a file system that might fill gaps with zeros.
A kill loses what is under way: a piece for each holder, from 55 to 160, or what the link carries in six round trips if that is more.

A resumed receive and `baton check` likewise encrypt the files again and compare the hashes.

### The scheduler

- **Pace.** TCP does the congestion control. Each connection is asked for about three round trips of data. More connections are used while pings meet no queue on the link, and fewer when they do.
- **Busy relays.** Once pings meet the relays' own queues, users ping all holders in turn and begin with the least busy, and a long download keeps up to three times as many connections.
- **Ranges.** Pieces move in ranges, so one can come over several connections, and bytes that have arrived are kept when a connection ends.
- **Order.** Lots get connections in proportion to what they have left, so that they end together.
- **Lateness.** A range is asked for again if it would end later than the rest of the transfer by more than a fresh attempt takes. The first copy to arrive counts.
- **Failure.** A peer that answers neither a ping nor a new connection is down, after about 4 s, and one that owes nothing is pinged less often while the end is far. One that gives almost nothing for 30 s, or sends what nobody asked for, is left alone for a while. A silent connection through a middle relay is closed within seconds if its peer answers on another.
- **Routers and proxies.** If new connections go unanswered while many stand, it keeps under that number for ten minutes. If connections keep being cut after the same number of bytes, each is ended before that.

## Custody

### The roster

A node that has just started, or has lost most relays at once, is not believed about who is missing.

A relay that starts at a new address is refused while its listed start still answers. Two such copies of one folder call each other under their key, and the later one stops.

A relay is listed at one IPv4 and one IPv6 address, and callers try both. Its copies count only if it can be reached over IPv4, unless the network is IPv6-only.

Middle relays are replaced when they fail, and every 3 to 9 hours so that colluders can't gather.

Keepers and the holder that takes the sender's pieces are always reachable, and a lot with no reachable holder counts as short.

### Placement

- hold few other lots of the stripe, and share few lots with this lot's other holders, so that one failure touches little;
- are in another region than the other holders, since regions fail together;
- have more room and a faster link. Both are only declared, so their weight is capped.

A lot's first holder passes each piece on, so among more than 64 relays it has at least half of the mean uplink. The other copies then go to slower relays more often, so that a boast wins hardly more lots.

A large package for many gets up to 8 of those for each recipient. Later, repair spreads the delivery over the network.

The record nodes draw that key with a verifiable random function when the volunteer first joins, so nobody can choose it, and more relays give no more places.
Other copies are still read and copied from.

### Admission

Record nodes measure that lifetime from their rosters. They use the worst day of the last 30, within 1 to 31 hours. A new network assumes 20 hours at most, and with 100 relays or more, 3 hours in its first hour.

It counts admitted offers, never what relays report as used.

An invite has at most 1,024 live deliveries, a share of the relays' slots for small lots, and 1 GiB on each record node.

Naming a recipient, also later, charges 1.34 packages to the sender. These debts are paid off in even shares, by 85% of the declared uplink less what repair needs.
Another sender's debt counts for a twentieth of the bound at most, so invented recipients hold up only their sender. What nobody fetches is forgiven, and very small packages never wait for this.

### Repair

Each holder sends the keepers a signed list of its lots whenever that changes. Keepers audit each holder every 10 minutes, and probe it each minute if it holds 35 MB or more and has few fellows.
They ask less often where that would take over 4% of its declared uplink, but audit it once an hour at least.
A holder that stops answering or fails an audit no longer counts. One that the roster lists, and that answers all but its audits, has five minutes for the proof.

An order that times out counts as taken until a probe shows otherwise. If none there accepts, it keeps k copies anywhere.

Record nodes remind the first two keepers of each delivery every 2.5 minutes. If neither can judge it, the operator sees it as `unknown`. A keeper calls nothing lost while a listed holder is only silent.

A keeper that loses most relays at once suspects its own link, and waits. It also orders at most a quarter of a delivery's copies in an hour, except for endangered lots, so that a partition can't fill every disk.
After a wide outage, whose relays often return, lots that lose a further holder go first.

### Surplus copies

Extra copies arise when a holder returns, and save later repair. A relay deletes one only when it is over 85% full, and k other volunteers, whose copies count and rank before its own, have passed its audits twice, ten minutes apart.
It keeps them all while more than half of the volunteers, and more than 64, have a relay under 85%, both in its region and in the whole network.
In a large network it keeps them even then, while most volunteers have space. The order is the same on every roster, so the first k stay even if all relays trim at once.

## The record

### States and times

A recipient is `waiting` until it collects its key or fails, then `receiving` or `failed` by its latest statement, and `revoked` unless it was named again since.

A recipient who can't see such a revocation is not told `delivered` either, so to it a team's lost signer looks like an added recipient.

A link whose owner had signed already is dated by the stamps on its claim. A time is rounded up to a second, and means "on record by". A stamp that is seen late can move it earlier, but no later proof shows a later time. All other times are their authors' claims, and no date decides a state or a release.

### Links

An owner with no invite can read the roster while a live delivery names it, and nothing else that is for members.

To **look** by a link, its holder needs q nodes to say that it is unused. Each gives the offer, the seal, the listing's key and a **pass**, for which relays serve only the listing's pieces. None gives the naming, whose ticket opens every piece.
A node refuses a first bid for a link that has lapsed by its own date.

### Writing and reading

With large attachments the nearest node gathers the votes, and the client does so itself if that fails. The write is done when q nodes have synced it.

Of a large record each node sends one share.
A call ends after 12 s in which its bytes moved slower than 16 KiB/s, and the time that they take counts against no `--timeout`.

A receipt makes no exception, since a revoked recipient can still sign one.
A withdrawn key gets nothing, and nothing new that it has signed is taken from a stranger.

Relays ask whom they must not serve when they ask for releases, and are prompted in the same way. They refuse a key once f+1 nodes bar it.
For a withdrawn sender, whose key can sign any ticket, the nodes list instead the only keys that are served. With no answer, a relay keeps to what it last heard.

### Members

If an invite key signs one place twice, the invite with the lower hash counts.

A signature shows only that its key was good in some epoch. A key that has been replaced or withdrawn changes no member's terms, and a node takes its withdrawals only from f+1 peers.
A middle relay takes a relay that is not on the roster only if f+1 nodes confirm its invite.

### Releases and versions

If the vote splits, the data stays and the sender's command fails: with exit code 75 if a node that could still decide it stays down for 10 s. It says that the change may yet take effect, since a lying node could finish the vote. An unfinished promise lapses after 72 hours, so a killed sender can't pin the data for good.

Relays need know nothing of this, since they delete only on a release.

Programs that know of no versions see none of these statements, and are told to upgrade when they open a patch.

### Catching up, and epochs

Every 10 s the nodes compare digests of their records and fetch what differs: of a large live record, only those of its 256 parts. At every start a node completes such a merge with enough peers before it votes or answers, so an old or empty disk returns no older record.
A whole network can start at once, in any order. Seven nodes start with two gone, but an old disk then counts among the f.

A peer's invalid item is logged and left out, and that peer counts among the f.

After another program has written to the store, such as an earlier version, the node indexes it and verifies its signatures while it serves. It changes epoch only once it has the index.

Before it answers, each node of the new epoch merges the closed nodes' state. That includes their votes to release and their claims to invites, which bind it if they could have had a quorum.

## Files

### Sending

It warns of names that other systems can't hold: those that differ only in case, in how accents are composed or in trailing dots and spaces, device names such as `aux.wav`,
control characters, any of `<>:"\|?*`, invalid UTF-8, and names over 255 bytes.

A source on tmpfs is read twice, since its times don't show every write.

A rerun goes on with the upload while it scans the source. If the files were touched meanwhile, it also reads again what it had sent, and hands off only if that is the same.

It stops at a link to nothing, or to a folder that contains the link.

### Receiving

A file system without locks, permissions or exact times only draws a warning.

If another program changes a file there, it is verified again and mended; what it adds is deleted, with a warning. Changes show by the files' sizes and times,
so except on Linux one that comes during baton's own write to the same file can go unnoticed.
When all is verified and synced, one rename gives the package its name. Where the system can't rename without replacing (Windows, some shares), the name is checked just before.

One sync of the whole file system is trusted only on ext4, XFS, Btrfs, F2FS and tmpfs, from Linux 5.8. Elsewhere, as on a container's overlayfs, each file is synced.

## The web page and the watch

The page runs one transfer at a time, not three, if the limit on open files is under 1,632. On shares and outside Linux, a watch's lock is the file `.baton-watch` in its folder.

## The lab

### Workloads

| Workload | Has |
|---|---|
| `long` | the main job: eight sends and 27 receives of half an hour among 72 relays, with true timers and churn. `long-short` lasts five minutes, and `long-double` halves the relays' links |
| `jam` | 90 overlapping sends among 80 relays, most of them slow. `jam-fast` has timers 60 times too fast, and `jam-throttled` a minute with a third of each uplink |
| `small`, `full` | transfers of 20 s to five minutes, while 5% of the relays fail |

The workload `fleet-1000` is for 1,000 machines of one core, and lasts 11 minutes. It has 354 relays, half of them outbound-only, and 300 live deliveries, and destroys 5% of the relays and a record node.
`fleet-100`, `fleet-10` and `fleet-1` are smaller copies.

Each seed takes one core, but `full`, `full-cut` and `full-overload` use up to 16, and give the same run on any number.

### Fault runs

Each seed draws a network of 8 to 12 relays and about 50 deliveries. For 20 s, up to five faults at a time strike the busiest nodes: kills, pauses, partitions, power cuts, slow, full, old or damaged disks, clock jumps and lies.
One relay drains, and another's hours or monthly limit run out. Users work by commands, the page's API and the Go package, and a quarter of their transfers are stopped and resumed. `--replace` also replaces every record node meanwhile.
Three reels get new versions, while the first is cancelled, expires or is released before, during or after that send.

## What the searches cover

Three searches try combinations that nobody wrote down. A slice of each runs with the long tests, and [Development](../docs/development.md) has the commands for more.

| Search | Tries | Leaves out |
|---|---|---|
| Who has what | random stories of reruns, contacts, links and their terms, teams, second versions, edits, partial and failed receives, withdrawals and terms that run out. After each step it compares `status`, `sent`, `inbox`, the report, the CSV, the proof, the events and the page's API with a model of the manual, and tries who can receive | faults, changed programs, commands at the same time, edits before the handoff, `watch`, third versions, and more than four recipients |
| The record's merges | whatever members and invite keys can sign, honestly or not, merged in any order | real processes |
| Limits and age | every command at the stated limits, on a slow link, and after ten years of joins, deliveries and epochs | faults, and packages on more than four relays. All but a tenth of a year is rows without their statements |

## What the fault runs leave out

The [journal](fault-testing.md) has each check's seeds and findings.

- Runs last minutes, on one machine, with packages of up to 16 MB and at most 12 volunteers. So the rules for ranking, admission and surplus among hundreds never apply. The last check on many machines was of version 1's transfer code.
- Only separate tests cover withdrawals, the expiry of all but earlier versions, reissued, lapsed and locked links, new relays, invite keys, a new root key, proofs with files, format 1, secrets in traffic, failing hooks, the page's rendering, and clients that sleep or lose power.
- A verdict that is too gloomy is caught only where no fault can explain it, which is mostly in the scenes. One that is too hopeful may be two minutes old, except from `custody` and `send`.
- No rule judges how much a resumed command moves twice, or that a refusal for overload was needed.
- No rule judges whether a failed edit truly says that it may yet take effect.
- With four cores or fewer for a run, queries have given up although a quorum was running.
