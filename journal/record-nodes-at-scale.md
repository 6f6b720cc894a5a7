# Record nodes at ten times the network

## The problem

The goal is a third of a core and 2 GB for a record node with 20,000 relays and 3,000 deliveries. The first study reasoned 14 cores: 13 for verdicts, which fetched and checked every holder's record from three keepers, and one for polls, each of which carried all the roster's news (39 MB/s).
While 300 relays restarted, record nodes refused 1,393 queries as busy. `inbox` took a whole census of every delivery that it listed.

A model built and measured all that follows, on a machine of 32 cores with a load average of 100 to 580. The same work costs about twice the CPU time there as on a quiet one. Each row is one run unless it says otherwise.

## Free space

An empty relay whose disk had less room than it offered reported every change of its free space. It measured "empty" against a capacity that shrank with the disk, so it had always just become empty.
Fine steps are now only for a change of the relay's own lots. In `TestOtherProgramsFilesAreNoNews`, 2,000 changes of up to 100 MB on a disk of 8 GB make no report.

## Who gets a turn

Turns went by address, so among 300 restarting relays a user had one turn in 301. Relays and users now take turns as classes.

| How to tell a handshake's class | Verdict |
|---|---|
| The caller names it in its hello | Relays of f6dab36 would count as users, and volunteers upgrade last |
| By the addresses from which listed relays have called | Chosen. A user who shares a relay's address waits with the relays for its handshake, as before. A node that has just started knows no address yet |

Two loops made slowness into work. A late or busy poll started a search for an epoch, which now waits a minute unless the address refuses or takes no connection.
Keepers that were still gathering made a node ask every relay. It now keeps its last verdict for a round. After that it asks all only among 128 relays or fewer, so that keepers who always refuse can't hide a loss there, and says `unknown` in a larger network.

## Summaries

| Option | Verdict |
|---|---|
| A hash of the list, and the list where hashes differ | Not built. With 5% leaving each hour, a list of 500 holders changes every 2.4 minutes, so the hashes would differ in most rounds |
| Counts from three keepers, and holders that the keepers pick | Not built. Liars would pick their friends |
| Counts, and the holders of lots that the asker draws | Chosen. It is the old lookup with one more field, so an old keeper's answer simply leads to the whole list |
| Signing the counts | Left out. TLS proves who said them, and nobody passes them on |

Counts alone would have given three colluding keepers something new: with the whole list, the asker's own roster shows which holders have left. So a record node keeps the holders of its last whole census, and believes summaries only while each lot still has one of them on the roster.
`status` and `watch` still fetch the whole list. At first, three liars could still hide a partial loss from a list, and `endangered` from a record node for up to three hours. [A standby's veto](#a-standbys-veto) has since ended that.
The sample is six copies a round in place of twelve holders. If 37% of the holders are wiped unnoticed, which is about the least that loses a stripe by chance, one round of one node finds it with a chance of 94%, against 99.6% (computed).

| `inbox` of 24 awaited deliveries of 3 MB among 104 relays, the last three of four runs | The user's CPU-seconds | MB on loopback, with the idle network's 0.3 a second |
|---|---|---|
| e5ca74cd | 1.12, 1.26, 1.06 | 8.4, 7.0, 6.9 |
| With summaries | 0.50, 0.53, 0.52 | 3.2, 3.0, 3.0 |

What is left there is 15 handshakes and one read of the record for each delivery.

Lists also leave out the deliveries that all have signed for, apart from the newest four. With the newest 16, as the first trial had it, `DELIVERIES=300 scripts/sweep history` gave a repeated `inbox` 0.67 CPU-seconds and 2.7 MB, and `sent` 0.61 and 3.0.
`sent --unsigned`, which judged nothing, took 0.05 and 0.3. So the 16 verdicts were nine tenths, and four should give about 0.2 and 1 MB. That was not run again, nor were 1,000 deliveries.
A home's first `inbox` still reads every record: 47 MB, and 19 CPU-seconds in the nodes, for 300.

### A standby's veto

Standbys count the same copies by their own rosters, so they know which holders have left. Each glance now asks one of them, drawn at random. If it gives no summary within 2 s or a worse one, the asker fetches the whole list.

| Option | Verdict |
|---|---|
| A standby's veto | Chosen. It costs one more lookup, beside about eleven handshakes (counted, not measured). The figures in this entry are from before it |
| A record node wants two known holders for each lot | Not built. It does nothing for lists, and at 5% an hour a delivery of 2,000 lots would need a whole census every 15 minutes (computed) |
| All four must give the same counts | Not built. A standby hears of a death up to a minute after the working keepers, so honest keepers would often differ |

What is left: if the drawn standby lies too, one list may miss a loss. A record node draws again every two minutes. And one lying working keeper can make a list say `short` of a safe delivery, since the worst count is taken.

## Editions

| Option | Verdict |
|---|---|
| A tree by position in the roster | Not built. Each departure moves every later relay, and rosters that differ make loops |
| Tiers by hash, and the next higher relay by id | Chosen. It has no loops whatever the rosters, and about seven children for each tier below |
| Asking the forwarder for an edition by number | Not built. Any relay could make the tree fetch numbers that don't exist. The request now carries the node's signed head, which also pins the news by its hash |
| HTTP/2, for one connection to each node | Not built. Where no news wakes a poll, the node need not hold it, and the one connection is then free for other calls. Where it does, polls take two connections in turns, which keeps the idle one open at no cost |

In `TestNewsLeavesARecordNodeOnlyForTheTopOfTheTree`, the node is asked exactly by the top relays and by those whose forwarder is bad, while half of 48 relays forge, hang or are old.
The price is delay. From 7,500 relays on, a death reaches every roster in at most 117 s (computed), where it took 90. Each relay also uploads about as much news as it downloads.

## The figures

`batonlab books --dir /dev/shm --relays 8400 --deliveries 600 --rest 10m` ran on four cores, with 302 holders for a delivery on average.

| A record node | Measured | Scaled to 20,000 and 3,000 |
|---|---|---|
| Between passes: polls, check-ins, sweeps and garbage | 0.11 core | 0.26 |
| Verdicts: 19 ms each, with 3.8 lookups and 7.2 audits | 0.10 core | 0.48 |
| All | 0.21 core | **0.74, a miss** |
| Peak memory | 930 MB | **about 2.3 GB, a miss** |
| A poll's reply | 670 bytes | the same, where the first study reasoned 29,000 |

That leaves out what the played relays don't do: dial-backs and questions about releases every ten minutes, and failures of the tree. The old build did not finish a run of 8,000 on those cores, so its figure stays the study's, and the changes' gains were not measured apart at this size.

What stands in the way is handshakes. A verdict takes about 11, each with a new relay, and every node makes 25 verdicts a second. A quiet machine may halve that, which is not measured.
The next step is for the nodes to audit in turns and ask only the keepers in between, which would slow the finding of holders that are wiped unnoticed. Memory is mostly the connections, at about 70 KB each.

`scripts/control-storm BATON DIR storm relays=300 rate=0.5 warm=2 restart=8 until=34 end=46 queries=4` ran on a quiet machine of 32 cores, three times in turns. The later build has the keepers' changes too.

| While 300 relays restart | Queries that failed | The worst query | Callers turned away |
|---|---|---|---|
| e5ca74cd | 0 of 305 | 1.8, 1.3, 1.4 s | 0 |
| Now | 0 of 306 | 0.4, 0.4, 0.3 s | 0 |

**That load did not make the old build refuse anyone,** so it does not show what the classes gain. Only `TestACrowdKeepsOutNeitherRecordNodesNorThePollsOfRelays` does. `scripts/hundred-relays` was not run again.

## What went wrong

- **Thirty-two whole censuses at once.** Glances wait for round trips, so the judge takes 32 deliveries at a time. With 8,000 relays the played keepers were starved, samples timed out, and each census asked every relay from a goroutine of its own. The node peaked at 2.2 GB and judged 5 of 300 deliveries. Whole censuses are eight at a time again, with 1,024 goroutines each at most.
- **Dropping the checked claims after each sound verdict** saved memory, but made a node check every signature again where keepers give no summary. They are now kept until a summary is accepted.
- **18,000 played relays don't fit on four cores.** Keeping the first ones listed took all the time, and the nodes dropped them from 15,000 on. All now join before any is listed.

## A second look

A model that had written none of this tested it, on real processes at the default timers. Each case ran once, with the standby's veto.

| Case | Result |
|---|---|
| Of 32 relays, 12 hang and 8 lose their lots silently. Four of six deliveries are lost | `inbox` and `sent` said `unknown` at once, and never `safe` of a lost one. They and `network status` said `lost` within 70 s |
| The same, on a network begun by f6dab36, with four relays left at that release | The same. Before the fault, no list used summaries in the first seconds after the handoff, and three of six deliveries did after 22 s |
| All five record nodes are replaced and then hang, while one relay is paused, one is stopped and a user is away | The user's `inbox` took 2 s, and both relays were listed within 11 s |
| `TestALossShowsWithinFiveMinutes...` with standbys | 12 of 12 runs passed before the veto, and 40 of 40 with it |

Lying keepers met only played relays, in `TestAGlanceFetchesTheWholeListOnlyInDoubt`.

Editions were only read. The signed head pins the news, and old heads push out no new ones. After any failure the next poll gets the news from the node itself, so no relay stays stale.
A hanging forwarder holds up one node's poll for at most 40 s of the 60 s that a relay may be silent, and each node has a tree of its own.

**The second reading of `batonlab books`' check** that a real keeper names 90% of the holders, and not all. The old check was wrong, but a restart is not the reason: that only brings a probe forward. A keeper leaves out a holder whose probes or audit fail, and played relays fail the rare audit that falls into a run. Which of these hit the failed run is unknown.
The new check is less strict. That is accepted, since it only guards a load tool against timing empty answers. The changes to the other tests are renames and added cases.
