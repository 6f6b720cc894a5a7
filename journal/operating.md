# What an operator is told, and a volunteer's switches

## Unknown deliveries

With every relay killed, `network status` said 0 lost and exited 0: the count was a sum over keepers, and there were none. In a jam the
same sum said nine were lost that were not. A keeper that hears nobody takes itself for the first keeper, and every holder for gone.

| Option | Outcome |
|---|---|
| Compare the deliveries that keepers say they keep with the number in custody | Not built. Counts from different moments differ, and one liar can pad the sum. |
| Record nodes audit the holders, as a sender's `custody` does | Not built. It is the keepers' work done five more times. |
| The reminder that record nodes already send says which deliveries the keeper can't judge | Chosen. One optional list in a reply, so an older keeper is simply taken to report. |

A keeper now uses the senders' rule: a loss needs a fresh roster, and no listed relay silent. It is coarser than theirs, since any silent contact makes it unsure.
The count can lag by one reminder, 2.5 minutes; deliveries that are unknown are asked about ten times as often. One gap stays: a keeper that is new to
a delivery, and whose announcements are all delayed, knows no holder to be silent.

`network status` exits 75 for this only when no relay is up. A keeper's restart makes deliveries unknown for a moment, and a script should not fail on that.

## Healthy

A record node on a full disk answered every read, so it was "up". "The last commit worked" is no cure, since the clock's small commits
fit bbolt's free pages while a vote does not. So a failure stands until a file of 256 KiB and a commit have both been written.

The log was written inside the commit's callback, so a full pipe stopped all writes. Moving that one line would leave every other.
Standard error of nodes, `watch` and `ui` now goes through a queue of 4,096 lines that drops. Standard output still blocks: dropping a result would be worse.

## Two copies of one relay

| Option | Outcome |
|---|---|
| Record nodes tell the loser to stop | A lying node, or a replayed word, would stop honest relays. |
| Each process signs the other's boot id, and nodes carry that | Sound, but stale: after a move the old process's last word stops the new one. |
| The two call each other, and TLS proves the key | Chosen. The evidence is fresh, and the roster only gives the address. |

The later start stops. A random order would let a service manager's restarts win half of the time. The clocks need not agree, since both compare the same two numbers.
Record nodes also refuse a new start while the listed one still answers elsewhere, so the roster holds still even if the two can't reach each other.
That costs a relay that moves, and whose old address is silent, about a second. Two outbound-only copies behind the same middle relays can flip the roster once before they meet.

## Withheld space

A restricted send fails at once if the allowed relays could never hold it. A relay whose disk is full of other files lists a smaller capacity, and
the first fix guessed at that from `Free` being under one lot, which missed a nearly full disk. A roster entry is a CBOR array of 13 fields, so a 14th would break
every relay one release behind. The figure travels in a list beside the entries.

## Time zones

Go takes UTC for any `TZ` that it can't load, and says nothing. The zone database is now built in (about 400 kB). Rules such as `JST-9` are refused:
the standard library reads them only as the footer of a zone file, and can't say whether one was valid. The zone is saved with the hours, since a service has no `TZ`.

## Root on a service's folder

`sudo baton relay set` replaced a file with one of root's, and the service could no longer read it. Handing new files to the owner of their folder would
also hand over a backup with the key. Changing the owner of the store afterwards is worse: the service's user writes the settings, and could point them at `/etc`.
So the command takes the owner's user id before it writes, and is root again only for files that its caller has named. `init` is left alone, since a container's root often makes a node in a user's folder.

## A network from a backup

The record nodes know every member's invite, so `network restore` asks for them in 256 parts, and believes f+1 nodes. The signed invites would prove themselves, but
are ten times as long. Unused invites exist only in their holders' hands, so the restore says that it can't know them.

## Switches that are off by default

| Switch | Gains | Off because |
|---|---|---|
| `--upload-limit`, `--download-limit` | room on the link for the volunteer's other traffic | repair already gives way, and a limit also slows recipients; a low download limit stops the relay from building parity |
| `--monthly-limit`, `--hours` | a bounded bill, or a quiet day | each lowers the disk that the network can use; see [volunteer-limits](volunteer-limits.md) |
| `--outbound-only` | no open port, and no call to the router | a relay falls back to it anyway, and a reachable one helps more; see [reach](reach.md) |
| `--metrics` | Prometheus and `/healthz` | plain HTTP with no password |
| `--private` | a network on a LAN | members could make others dial private addresses |
| `--ipv6-only` | relays with only IPv6 count | recipients without IPv6 could fetch nothing |
| `--time-scale` | hours of timers in minutes | probes and audits grow by the same factor |

## Moving a record node

The manual said to add a node's "new card", but no command printed one, and none changed the port that it listens on. A trial by a model got there only by editing files.
`record set --addr` now does both. Having the node take its port from the network's file would save the restart, but then a draft could make it listen where its organisation never chose to.
A Go test follows the manual's steps on five nodes, then stops another node, so that a delivery needs the one that moved.
