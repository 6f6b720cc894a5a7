# Testing the promises under faults

## The problem

Each part had tests by its author, one fault at a time. Nothing showed that the promises hold when faults
overlap, and an author's test shares the author's blind spots. So the history format and the checker were written
from the design and the docs, by someone who wrote none of the parts. [docs/promises.md](../docs/promises.md)
says what they promise and cover today, and this file has every check. [The check after b613c1b](#the-check-after-b613c1b) is the latest.

## Choices

| Need | Chosen | Not chosen, and why |
|---|---|---|
| Partitions | One network namespace a run. Each node runs under a group id equal to its port, and nftables marks connections by it, so every packet shows both parties. | A namespace and veth pair a node: `dev up` gives loopback addresses, and would have needed a second way to make a cluster. |
| Power loss | An ext4 image a node, in memory, shut down with no log flush. | A fake file system: the stores' own crash tests have that, and it can't test the real system calls. |
| Slow disk | `fsfreeze` in slices, run by a shell so that the disk thaws if the lab dies. | A block I/O cgroup: it would outlive a killed run. |
| Clock jumps | `go build -overlay` on package `time`, with the offset in a mapped file. | A switch in `baton`, which must hold no test code. Time namespaces don't move the wall clock. |
| Promise 1 | Count whole, agreeing lot files on the disks after a power cut. | Only checking that the package arrives: parity and repair hide a missing copy. |
| Promise 4 | Search the raw image, so also deleted files. | |
| Many machines | A seeded plan in which each package has its own size, so a line of an inbox names its job. | A coordinator: one more thing to fail under the faults. |

## Bugs found in baton

1. **A send could run for ever** (seeds 44, 203 and 349). Each had two lying
   holders. A liar signed a lot and served nothing good, so the honest holders stayed empty. The sender serves such a
   lot directly once it has stood still for 10 s. But `dropWorstSpare` also reset that timer, and as every honest
   spare looked idle, it dropped one every few seconds: 27 times in 70 s, with no direct serving in the last 47 s.
   The fix is to leave the timer alone there. The cause is read from the sender's log of seed 203. Seed 349 shows the same
   pattern, and seed 44 has only its stacks. It struck 3 of 150 runs before the fix and none of 74 after, which
   alone proves little. Two attempts to make it happen without faults, with 24 and 5 sends, did not, so
   there is no directed test.
2. **Queries ran for over 20 s**, where the interface says that they give up within 15 s. The limit was 11 s without progress, and
   going from "finding the delivery" to "reading the record" counted as progress. It shows when the record nodes come
   back just long enough for the first step. 126 queries in 40 runs broke the limit, the longest at 25 s. A query now has
   13 s in all; only 8 runs came after that change, and none broke it.
3. **With every copy damaged and a lying holder, `receive` may never end** (seeds 434 and 461). It reports a loss
   only when every holder has refuted its piece, and a holder that says "busy" or babbles never does. This is past the promises, and no
   wrong byte is kept. In seed 434 the message named only holders that had answered, so that cause is inferred.
   [Fetching](fetching.md#a-wait-with-no-end) has the fix, and the case that still waits.

**Unexplained:** in seed 347 a relay ended by a signal, with no output and no kill in the schedule. The lab did not note
which signal; it now does. A kill by a stale process id from other work on the machine is possible, and not shown.

Seen and not chased:

- With a record node that refuses everything, two sends waited about 50 s for admission after the faults had ended.
  The message gave the liar's reason, and not that of the honest node that made the quorum fall short.
  A likely cause was [found and fixed later](record.md#a-liars-cost-in-time).
- When up to five of about ten relays are out at any time, most sends finish only after the faults. A sender gives up on a relay
  and takes all its lots away, and a roll call needs every holder at once.

## Can the checker fail?

Each promise was broken in a copy of the source, and run under `batonlab faults`.

| Broken on purpose | Caught as | On the first try? |
|---|---|---|
| A relay signs with no sync of file or folder | `copies`, in one run | no: 6 runs passed |
| A record node commits with no sync | `stale` 19, `lost` 14, `exit-code` 47 | no: 1 run passed |
| The recipient skips the piece's hash and ignores the failed decryption | `wrong-byte` 20, `lost` 1 | no; caught with both lying holders set to garble |
| `status --node` answers from that node alone | `stale` 3, `record` 1 | no: 3 runs passed; caught with every fault on record nodes set to "left behind" |
| The package key is stored behind its wrapped form | `leak`, on all 5 record nodes | yes |
| Admission is off, and a full relay drops another delivery | `copies` 2, `dropped` 2 | yes |
| Admission is off, and relays ignore their capacity | `capacity` 16 | yes |

The misses were the most useful part. Until then, clean runs had said less than they seemed to.

- **The census was too kind.** It summed a lot's pieces and not its header, which is written last. It also counted
  the copy on a relay that had lost data while excusing that relay. Now the header must be whole, and every
  fourth seed loses no relay. Even so this break is caught only now and then. The likely reason is that relays start
  writeback early, and on ext4 any other sync then saves the rest. `TestPowerCutAtEveryOperation` is the firm check.
- **Power cuts "at the instant" often never came.** On a starved machine no command succeeded while the cut lay in wait.
  The first cut now comes before all other faults, and the others may wait past the end of the schedule.
- **No recipient ever met a liar.** A relay that lies from the start fails the roll call, and holds nothing at the handoff.
  In two seeds of three, liars now earn their lots honestly and turn later.
- **No record node was asked while it was behind.** A restarted node catches up first, and a paused one does within a
  second. So there is now a fault that cuts a node off until a completion, and asks it before its peers can reach it.

## Mistakes in the checker and the lab

- `status --node` on a lying node exits with 4, "it gave the answer to another question". The checker called that a wrong
  exit code. It is right, and is now allowed for a node that is lying at the time, and no other.
- All transfers shared one deadline. Seven receives that began 3 to 4 s before it, after a late handoff, were called lost.
  Each command now has the whole patience to itself.
- The first runs had `--time-scale` 30 or 60. Keepers' probes then took about 15% of a core on each relay, and a run took up
  to 95 s. Most seeds now use 12, and a quarter 40.

## The runs

The schedule grew stricter from batch to batch, as described above, so a seed's draws differ between commits.

| Seeds | baton at | `--for` | Runs | Broken rules, apart from slow queries |
|---|---|---|---|---|
| 41 to 58 | a9adfa7 | 20s | 18 | bug 1 |
| from 149 | 3cff87e | 20s | 32 | |
| 197 to 244 | 7888c3e | 20s | 48 | bug 1 |
| from 301 | 986d416 | 30s | 52 | bug 1; the unexplained exit |
| 401 to 466 | d7b7fad | 30s | 66 | bug 3, twice |
| 501 to 508 | 1188b5a | 30s | 8 | none at all |

Together:

| | |
|---|---|
| Runs | 224 |
| Faults on nodes with live work | 15,369 |
| Power cuts on all relays at a handoff | 283 |
| Power cuts on all record nodes at a completion | 272 |
| Restarts with a record node first up on an old disk | 347 |
| Lying nodes | 315 |
| Deliveries handed off | 6,567 |
| Of those, received (the rest were cancelled, revoked or damaged on purpose) | 6,336 |
| Of those, in several stripes | 1,047 |
| Commands killed or interrupted | 5,618 |
| Reads of records checked for order | 84,938 |

Only the last three batches have the whole schedule, and the first has the looser census. Two batches were stopped early, and the runs
that this cut short are not counted.

The machine had 32 cores and a load of 200 to 900 from other work, so processes also stalled for seconds at random.
About 25 runs before these, while the lab was being written, are not counted; they showed bug 2 and the mistakes above.

## Not covered by those runs

- Runs last under two minutes, with packages of at most 12 MB. No `--expires`, `--keep` or abandonment comes due, so the
  checker treats any expiry as wrong. No relay drains or joins.
- At most two relays lose data in a run, and the allowance is not renewed after repair. Past the bounds there is only
  the delivery with every copy damaged: no more than f record nodes ever lie.
- Cheating senders and forging recipients have their own tests, and are not in the schedules.
- The clients' homes never lose power, and the recipients' disk does so only once, at the end.
- Secrets are sought on disks and in logs, not in traffic or memory, and keys of pieces are not among them.
- A power cut here closes the node's connections, and tears no block. The links have no delay but that of queues.
- Linearizability is checked for each recipient and for the delivery's state apart, not across them.

## The second check

Someone who wrote none of baton or the lab repeated the check, with new seeds. None of the five promises was broken,
but the check did not pass: `unmended` and `hang` were broken. 684c9e9 differs from d5460bb in two lines that tune flows.

| Where | baton at | Seeds | Handed off | Receipts | Records read | Broken |
|---|---|---|---|---|---|---|
| One machine, 3 runs at a time on 10 cores | d5460bb | 9100 to 9139 | 1,190 | 1,976 | 14,558 | `hang` 5 |
| One machine, 2 at a time on 6 cores | 684c9e9 | 9200 to 9205 | 175 | 287 | 2,163 | none |
| 24 machines | d5460bb | 9501 | 300 | 555 | 26,732 | `unmended` 27 |

The 40 runs had 3,114 faults on live work and 70 liars. The 24 machines were 5 record nodes, 14 relays and 5 clients, with
real timers and 1.9 GB of packages over 4 minutes. Unsynced writes were dropped twice on all relays, twice on all record
nodes, and four times on one node. There were two one-way and two two-way partitions and four pauses. One relay was
destroyed, one came back empty, and a record node started first on an old disk. Scripts added what `batonlab load` leaves out:
a census at both cuts of the relays, and a search of 4.4 GB of nodes' files and logs for 633 secrets. After the faults, each record node
was asked for each delivery, and all 1,500 answers came and were in order. The longest query took 11.0 s.

- **After all relays restart, repair waited five minutes** ([since fixed](repair.md#keepers-that-all-restart-waited-for-a-sender-who-was-gone)). Of 46 kept deliveries, 27 were still short 3 minutes after
  the faults, two of them with one copy of a lot. All were whole 5 minutes after the faults. A run at 5773f4f showed the same wait.
  The cause is read from the code: only the keepers' memory says that an upload is over, so after they all restart, a short
  stripe counts as one that the sender is still filling. The runs on one machine scale that wait down, and so pass.
- **Slow queries.** Four `inbox` commands took 15.2 to 18.7 s; three of them succeeded. At 5773f4f, where the limit was 13 s, five runs at a time on
  10 cores gave 45 slow queries in 21 runs. The first ten of those seeds, two at a time, gave none. So the main cause is a starved machine.
- **Bug 3 again**, in seed 9126.

Two mistakes spoiled parts of the run on 24 machines at 5773f4f. A record node's backup was not synced before a power cut, and the node rightly refused to
start on it. And the destroyed relay took its census with it, so that `copies` could not be judged.

Gaps in the checker: a query may always exit with 75, so promise 3 is checked for wrong answers and not for missing ones.
A failed cancel or revoke excuses a lost delivery, and a `custody` that never answers passes. Neither happened in the runs at d5460bb. Nothing watches
the volunteers' fair shares. The deadline for each command is looser than the shared one, but apart from seed 9126 every transfer at d5460bb ended
within 25 s of the faults. The 24 machines had no liars, overload, clock jumps or added delay, and their clients never lost power.

## The third check

The sender's handling of lagging holders, the roll call, record reads, the lot store's I/O and fetching were then rewritten. A model
that wrote none of that read the changes, closed the gaps above, and checked again. b2bd0d3 passed on one machine
and on 26. A change to the sender's pacing followed, so both were repeated with new seeds at 3358580. That passed on 26 machines, and
broke `hang` in one run of 60 on one (finding 3). After the fix, another model repeated both with new seeds at 889b8e6, and both passed.
Those counts are [below](#the-counts-at-889b8e6).

### The gaps, and what closed them

| Gap | Now | Limit |
|---|---|---|
| A query could always exit with 75. | `silent`: only faults on more record nodes than a quorum can spare excuse that. After the faults every node is asked for every delivery. Before, 40 runs had 109 `status` calls from 15 s after the faults on; now 60 have 1,341. | During the faults most queries overlap enough of them to be excused. |
| A cancel or revoke that failed excused a loss. | Only one that succeeded does. | |
| A `custody` that never answered passed. | It breaks `unmended`. | |
| Nothing watched fair shares. | `share` deals the lots on the disks out to volunteers, with a matching of its own. `copies` counts volunteers, not relays. | Only after repair: at the handoff the share depends on the roster that the sender saw, which a history does not hold. Only the 26 machines had volunteers with two relays. |
| No run had a long link. Pacing, pieces in parts and a second holder's inherited bytes all start at 50 ms, so none had met a fault. | Two seeds in five delay the clients' packets by 30 ms each way, under CUBIC or BBR. | The kernel had no `netem`, so they go through a TUN device and back. |

The new rules can fail on made-up histories, in the checker's tests. No build was broken on purpose for them. The second check's
40 histories break none of them, apart from `share`, for which they lack the data.

### Found

1. **`receive` reported a sound delivery as lost.** Found by reading the fix for bug 3, and then shown on three relays: damage one
   holder's copies and pause the other two. After 56 s at `--time-scale 60`, `receive` exited with 4 and signed a failure. 14 s later the
   same command got every byte. One bad copy started a clock on the other holders, and silence ran it. No fault run had shown this, as no
   pause there lasts over 6 s. Fixed in a7b30fb: the same steps now end with 0.
2. **The fix set the product against the checker** (seed 11218). With every copy damaged and one holder gone for good, `receive` waited
   and named the holder, which broke `hang`. But that looks exactly like two damaged holders and a paused one, where exit 4 is the wrong
   answer. So the rule asked for what no recipient can know. It stood until the model that led the work had ruled on it, and that one reviewed the change.
   In just that case the receive now gets a timeout, and must exit with 75, name the holder and leave no file. Exit 75 of any other
   receive, which a ruined delivery used to excuse, is now a violation. In 11 runs of a lab bent towards the case, it timed out twice, rightly.
   Of the later batches, only seed 15015 needed the exception.
3. **Bug 3 came back for a holder that garbles** (seed 14011). Every copy was damaged, and one holder flipped a bit in its answers,
   also in its refusals: "tnknown: the relay does not have it". Some of its answers showed as "can't be reached", and since the fix of
   finding 1 such a holder is always waited for. So `receive` was still waiting after 90 s. That cause is read from the messages and the code.
   The fetching code was the same at b2bd0d3, whose 60 seeds did not meet the case.
   Fixed in 889b8e6: a garbled refusal is now an answer. Seed 14011 then ran three times and broke no rule, and each time `receive` exited with 4.
   Only one of the three met the case, with the garbling relay among the piece's holders. It reported the loss after 36 s, and the other two after 3 s.
   A liar that stays silent is still waited for, since it can't be told from a paused holder.

Read and not shown:

- The roll call reuses a spot check that is up to 20 s old. A holder that discards its lots in between passes, as one that
  discards them just after the roll call always did.
- If one part of a piece comes more than 10 s after the others, every part is answered as taken and nothing is stored. The next
  have-list should put that right.

The test of a stalled lot was replaced by a model of the whole sender, which asks for more: that the send ends. Removing the direct
feeding or the whole rescue fails it. Putting bug 1 back does not, since the modelled send then still ends in time. Removing only
the writing off of a lagging holder's rows fails nothing.

### The runs

| Seeds | baton at | Runs | Broken |
|---|---|---|---|
| 11000 to 11013 | 7f665d9 | 14 | none |
| 11100 to 11111 | 308dd70 | 12 | none |
| 11203 to 11254, those with far clients | 656765d, e5b1152 | 22 | `hang`, in 11218 |
| 11400 to 11413 | d23afc9 | 14 | none |
| 12000 to 12059, without the exception | 46096f3 | 60 | none |
| 13000 to 13059 | b2bd0d3 | 60 | none |
| 13501, on 26 machines | b2bd0d3 | 1 | none |
| 13900: 21 nodes on one machine upgraded one at a time under load, with old and new clients; 80 sends | b2bd0d3 | 1 | none |
| 14000 to 14059 | 3358580 | 60 | `hang`, in 14011 |
| 14501, on 26 machines | 3358580 | 1 | none |
| 14011 again, to test the fix; not in the docs' counts | 889b8e6 | 3 | none |
| 15000 to 15059 | 889b8e6 | 60 | none |
| 15501, on 26 machines | 889b8e6 | 1 | none |

The relay's unexplained exit did not come back. On the 26 machines, `unmended` passed with little to spare: the last delivery was
whole after 150 s, 156 s and 139 s of asking in the three runs, and the limit is 180 s. A lot that is one copy short waits two minutes for its holder by design.

One mistake: a rehearsal of the rolling upgrade restarted two relays 0.3 s after killing them, before the old processes had ended.
The new ones rightly refused the locked folder, which counted as `crash`. The script now waits.

The fault plan of 14501 had not been saved. For 15501 its times were rebuilt from the nodes' records, and the partitions' sides were chosen anew.

### The counts at 889b8e6

| | One machine | 26 machines |
|---|---|---|
| Command | `faults --seed 15000 --runs 60 --parallel 6` | `load --seed 15501 --for 280s --deliveries 360 --largest 200MB`, then `check --skew 100ms` |
| Hardware | 32 cores, Linux, beside other work | virtual, Linux: 5 record nodes and 16 relays with 2 cores, 5 clients with 4 |
| Faults on nodes with live work | 4,133 | 75 |
| Power cuts on all relays, on all record nodes, on the whole network | 60, 60, 60 | 1, 1, 2 |
| Lying nodes | 87 | none |
| Deliveries handed off | 1,761 | 360 |
| Of those, received (the rest were cancelled, revoked or damaged on purpose) | 1,693 | 345 |
| Commands killed or interrupted | 1,363 | 261 |
| Reads of records checked for order | 28,891 | 27,797 |
| Queries that had to be answered | 17,282 | 7,092 |
| Deliveries counted on disks after a power cut, once for each cut | 575 | 388 |
| Stripes checked for fair shares | 120 | 100 |
| Searched for secrets | 11.8 GB | 3.3 GB |
| Receives of a ruined delivery that reported it; that timed out on a holder that was gone; that hung | 23; 1; 0 | none ruined |
| Longest query | 11.1 s | 11.0 s |
| Last transfer's end, after the faults | 18 s; 68 s for a ruined delivery | 51 s |

The 26 machines ran with real timers and carried 4.3 GB of packages. The relays had 12 volunteers. Nodes were 20 ms apart, and the clients
80 ms away with 0.2% loss, two of them under CUBIC. A power cut dropped unsynced writes, and five more struck single nodes.
There were two two-way partitions, a one-way one and two pauses. One relay left for good, a relay and a record node came back empty,
and a record node started first on an old disk. Then the whole network lost power with lots still short. 39 of the 59 kept deliveries
were one copy short when first asked. All were whole 184 s after that restart.

## The fourth check

Since the third, the record got format 2, copies are counted by placements and a ranking, and the whole data path was replaced.
A model that wrote none of that listed the promises anew from the design, the command line and the docs, and compared them with the checker.

### The promises under faults

| Promise | Rule before | Now |
|---|---|---|
| k durable copies at the handoff; k-1 losses cost nothing; overload drops nothing | `copies`, `lost`, `dropped` | the same |
| The sender's bytes or an error, synced under the final name | `wrong-byte` | also for a second fetch |
| No older record after "complete", from any node, also on an old or empty disk | `stale`, `silent` | the same |
| Nobody forges a record; a proof verifies offline | `record`, `proof` | `verify` must also show the saved times |
| No plaintext or key on a node | `leak` | the same |
| Repair without the sender, within shares and capacity | `unmended`, `share`, `capacity` | the same |
| Killed commands resume; faults cost time, not errors; queries end in 15 s | `exit-code`, `hang`, `crash` | the same |
| A revocation before the key gives nothing | `revoked` | the same |
| `delivered` is final but for an `add` | `record` | the same |
| A time on record lies between honest stamps, whatever users' clocks say | none | `stamp` |
| Every proof has the times, and no later one shows a later time | one proof was saved | `stamp`; a recipient saves one as it signs |
| Data stays for `--keep`, and can be fetched again | `--keep` was 0 or outlasted the run | `grace`; some are kept for 8 s, and the others fetched again |
| A revoked recipient's receipt releases nothing | none | `grace` |
| Every edit that exits 0 is in effect, also beside another | `stale`, blind once a recipient had signed; no `expire` was run | `edit`; two `expire` at once |
| `custody` is never falsely safe, released or uploading | asked only after the faults | `verdict`; asked during them, and after a failed receive |
| Strays don't count; drains; withdrawals; members' shares; expiry and abandonment come due; format 1 | tests only | tests only |

The plan's draws are unchanged. Every fifth delivery that has no edit and had `--keep 0` now has 8 s, and the added commands raise the load by about a tenth.

Each new rule fails on made-up histories, in the checker's tests. One build had three promises broken on purpose, and each of its four runs caught them:

| Broken on purpose | Caught as |
|---|---|
| Stamps are 30 s early | `stamp` 312 |
| Nodes release after a hundredth of `--keep` | `grace` 14, `stale` 14, `verdict` 12, `dropped` 6, `copies` 5 |
| `expire --keep` exits 0 and writes nothing | `edit` 30 |

**One break was missed:** a `custody` that skips its audits. None of those four runs had a ruined delivery. Two more runs that had one passed too, probably since
the load asks only after the failed receive, whose audits have made the relays look at their copies. Asking at the moment of the damage should close that.

### Found

1. **Revoking a recipient who had signed exited 0 and wrote nothing** (`edit`, in about a third of the runs; first in seed 20100). So the wrong
   recipient's receipt still started the grace, and the data went when it ended. It took no fault. `stale` could not see it, since `complete`
   hides `revoked` in a recipient's state. Fixed in 3ad9fa9.
2. **A receive could wait for ever for a cancelled delivery** (`hang`, seed 20312). All relays lost power just after the release. They know releases only
   in memory, and the recipient learned of one only from them. It did not report a loss either. That part is read from the code: the nodes delete the roll call
   at the release, so every search counted as partial. Shown without the lab: stop a receive, cancel, restart the relays, and let it go on. It timed out.
   Fixed in 03b28ed, where the widest search also reads the record: the same steps end with 3 in a second.
3. **33 queries got no answer after the faults** (`silent`, seeds 20523 and 20524). Not explained for certain. The two ran at the same time, at a load
   of about 250 on 32 cores. Both had a lying record node, so a quorum needed all others, and far clients, whose packets all pass through the lab's own process.
   Their median `status` took 11 s then and under 1 s half a minute later. Three runs beside them, with near clients, had medians of up to 6.6 s. Every transfer
   ended rightly. That points to starvation, and [the repeat](#the-repeat) agrees.

### Mistakes in the new rules

- `verdict` first held `status` and `inbox` to the same standard as `custody`. In seed 20100 both said `safe` 2.8 s after every copy was damaged, and `lost` from 2 s
  later. They ask the keepers, who by the guide may be a minute or two behind. The rule now allows them two minutes.
- `edit` first wanted a revocation on record also after the release, when the record is final.
- `grace` first forbade any release with all recipients revoked. In seed 20401, with `--keep 0`, the revoke began 23 ms after the receipt had made the release due.
- A time need not stay the same between proofs: a stamp that is seen late may move it earlier. That happened in 3 of 2,197 comparisons.

### The runs

| Seeds | baton at | Runs | Faults on live work | Handed off | Received | Broken |
|---|---|---|---|---|---|---|
| 20000 to 20007, without the new rules | 8ff02d0 | 8 | 565 | 240 | 236 | none |
| 20100 to 20115 | 613d738 | 16 | 1,066 | 467 | 452 | `edit` 13, `verdict` 1; both rules as first written |
| 20200 to 20219 | 2cd6a33 | 20 | 1,317 | 584 | 571 | `edit` 7 |
| 20300 to 20323 | 483078e | 24 | 1,631 | 708 | 689 | `edit` 8, `hang` 1 |
| 20400 to 20411 | 18cef77, with a trial fix of finding 1 | 12 | 773 | 360 | 350 | `grace` 1, as first written |
| 20500 to 20529 | 9d2644f | 30 | 1,905 | 881 | 856 | `silent` 33, in two runs |

### Did a test get looser?

All changes to existing stories, end-to-end tests, the lab's faults and the checker since 3108eda were read.

| Test | Change | Judgement |
|---|---|---|
| `TestManyFilesTakeFewRequestsAndLittleMemory` | All ranges of a piece, to or from one node, now count as one request, and only the first is delayed. | **Looser.** The new engine failed the old count, with 655 and 899 against 400. The design's ranges are a reason, and the cost still can't grow with the files. But a piece that is asked for again and again is no longer counted. |
| `TestARecipientSignsForAnother` | The two forged cancels are now cancellations, and are written with no votes. | **Weaker.** They are refused for that alone, whoever signs them. No forgery asks for votes, or tries the `cancel` of format 1. |
| `TestEveryClosedFileIsPinnedOrElseAllIsSynced` | It replaces a test that a long run syncs the whole file system. | As strict: it counts the pins, and a failed sync of all must still fail the commit. It does not evict a file with a failed write. |
| The page's click helper | It removes the last try's guard. | No assertion or limit changed. |
| `TestAWaitingSenderIsToldOfEachEvent` | It wants exit 1, not 0, when a hook fails. | As documented now. |
| `TestLinksAreNeverFollowedNorFIFOsOpened` | It needs `--keep-links`, and wants a refusal without. | As the command line says. |
| `TestNodesRefuseMalformedMessagesAndCarryOn` | Every kind of frame stands in for the old calls. | Wider. |
| The checker's `stale` | `delivered` hides a cancel, also before the release. | By the design; `record` gained the rule that it is final. |
| Stories and tests that now pass `--keep 0` | | They keep their old meaning. |

## The repeat

Another model that wrote none of the product repeated the fourth check. Each line ran once.

| Seeds | baton at | Runs | Faults on live work | Handed off | Received | Broken |
|---|---|---|---|---|---|---|
| 20523 and 20524 again | 9d2644f | 2 | 133 | 60 | 57 | none |
| 20523 and 20524 again | a492e41 | 2 | 129 | 60 | 56 | none |
| 21000 to 21023 | a492e41 | 24 | 1,734 | 714 | 690 | none |

### The silent queries

The first guess was the verdict that `status` and `inbox` now fetch, which may take 9 s after the read. It was wrong. The verdict runs within the query's
own deadline, and a late one is `unknown`, not an error. Most of the silent queries were `status --node`, which fetches none.

Starvation fits. The two runs began 9 s apart, yet slowed and recovered together by the wall clock. From 0.4 s, the quickest `status --node` rose to 7.3 and
7.8 s in the same ten seconds, and was back at 0.4 s within half a minute. One goroutine of the lab forwards all far packets in order, so they all wait when it does; its
queue was not measured. The same commit and seeds, at a load of about 30, answered all 597 queries.

### The tests of the old engine

Each test of the deleted fetcher, swarm and sender, and each changed one of the relay and the lot store, was compared with its successor. The old limits were then tried on the new code.

These had been loosened without need, and are as they were:

| Test | Had become | Is again |
|---|---|---|
| Every bound on a download's waste | less the budget for races, which is 14% of one piece | whole, but where a test says `butForRaces` |
| A waking holder is used | within 2 s | 1 s |
| Parity stands in for a lost lot | within 4 s | 2 s, unless the lot is frozen |
| Nobody is blamed for bytes of two holders | the liar dies | it freezes |
| Mixed refusals don't restart the wait | deleted | tested |
| A hoarded row is put again | within 10 s | 7.5 s |

These stay looser:

| Test | Was | Measured now | Does the design justify it? |
|---|---|---|---|
| Waste with healthy holders, or hidden ones | 0 | 0.5% | Yes: late ranges are raced. |
| Waste when a holder fails inside one piece; if it also lied | 1%; 101% | 6.2%; 109% | Yes: what is under way comes twice. |
| Waste with garbled lots; with a slow disk | 25%; 1% | 27%; 1.8% | Yes: races. |
| A frozen lot is rebuilt | 2 s | 3.0 s | A price: silence now counts only after `Patience`. |
| Bytes that wait for a slow disk | 48 MiB | 53 MiB | Tolerable, but nothing in the design asks for it. |
| Waste for one piece, after all relays were busy | 0.1 pieces | 6 pieces; 16 are allowed | No: a rebuild races the piece on relays that were just overloaded. |
| A healthy send | each piece once, no spare | 0.8% more put, 0.5% more kept | Yes: stragglers are raced. |
| Puts among half-hidden relays | 1.1 times, in 20 seeds | 4 of 20 missed, with up to 1.155 | No. It is [mended](engine-tail.md), and runs its 20 seeds again. |
| Holders join their pieces | exact requests | bytes within a tenth | Yes: ranges. |
| A copy or rebuild is right | real bytes | a model's marks | Yes: the relay's tests still read real bytes. |
| A stalled disk exhausts nothing | refused puts come again at once | after 100 ms | It passed 3 of 3 without the pause, which stays since each put now dials. |

Gone with their mechanisms are the tests of polls, of parts that come twice, of a piece that is too short, of the gate's order, and of the old pace and flow counts. Tests of links and shares stand in for the last two.
No direct successor was found for a false piece that is put in several ranges, a piece with another row's signature or none, or another lot's head. `vouch_test.go` in the relay's package has since covered them.

Three late edits of the new tests were read too:

- `TestManyFilesTakeFewRequestsAndLittleMemory` now also bounds the further ranges, at one for four files. That catches a range for each file, but is 25 times wider than the bound on requests.
- `dismissed-holder` once forbade every spare copy, and now only the dismissed holder's. That is what it is about, and `send-healthy` bounds the others where there is no fault. It now also checks that the holder held something.
- `third-cut-off` lost its bound of 1.15 on the send when it was scaled down. The cut comes after the send, but there was no need: its test passes with the bound, which it has again.

## The fifth check

The fault runs knew nothing of restrictions or drains, and a `custody` that skipped its audits passed them: it was asked only after a `receive` had made the holders
find the damage. Each run now has restricted deliveries, a drain, and one delivery that rots under running relays. That one is an extra, since
the checker expects little of a damaged delivery. The earlier deliveries of a seed are drawn as before.

| Planted | Seed | Caught by |
|---|---|---|
| The filter allows every relay | 905 | `strayed`, 6 times |
| `custody` audits nothing | 905 | `verdict` |
| A drain ends at once | 908; not 909 | `copies`, 4 times |
| A drain ends after its first round, whatever that finds | 908, 912 | nothing; probably the keepers mend so few bytes in the second that it lingers |

**Found.** In seed 914 `baton custody` called the rotted delivery `safe`, with four copies. Each of eight holders found the damage in the audited lot and withdrew it. Its
record then no longer named that lot, so no audit had failed, and its other lots counted. With just k copies the withdrawn lot is short, which hid this; here there was surplus.
Relays that no keeper had named were not audited at all. `custody` now asks until a holder proves a lot that it names. A drain had the same gap, found by reading.

The first test of this damaged the files under running relays, just after the handoff. Twice, at a load of about 400, a holder then proved a lot all the same. It must have been healed,
perhaps from a piece still in a peer's memory; some 150 further runs did not repeat it. The test now restarts the relays.

**The runs** are [below](#the-figures-in-full): seeds 31000 to 31023 at 795cae7, with no violation. A build that logs each built row showed 6 and 8 in two runs.

**A looser test.** A keeper that reaches half of the relays was once held to no further order for two hours, and now for the one in which it takes its fellows' word. That follows from the
rule that a claim delays work by one period. In its five seeds the keeper then orders 89 to 104 copies in all, for a stripe that lacks none, and no more after the third hour.

**A send that never ended.** `seeded random-homes` failed in 8 of the seeds 50000 to 51999. In the three that were traced, some lots had k attested copies, all on outbound-only relays. The modelled record nodes
called that short, and the sender, which counted only copies, asked again for good. It now wants one more holder for such a lot, and all 2,000 pass.

Seeds 31024 to 31031 then ran once with that mend, while the load rose to 730. The three with far clients (31024, 31028, 31029) broke `silent` 428 times and `hang` once, by half a second; the other five
broke nothing. That matches [the silent queries](#the-silent-queries) of a starved forwarder, but was not measured again.

## The sixth check

Since the fifth, holders pass on roots, one record node gathers large votes, relays write asynchronously, and the lab got one rig. A model that wrote none of that checked commit 8ea66a1,
on 32 cores at a load of up to 49. Each seed was new, and ran once.

| Command after `batonlab faults` | Failed |
|---|---|
| `--seed 42000 --runs 30 --parallel 4` | 42007, 42019, 42027 |
| `--seed 42030 --runs 8 --parallel 4 --replace --for 60s` | none |
| `--seed 42038 --runs 15 --parallel 5` | 42050 |

| | |
|---|---|
| Runs with liars; outbound-only relays; far clients; seven record nodes; too little space | 43; 26; 20; 11; 9 |
| Deliveries handed off; of those, received | 2,180; 2,121 |
| Power cuts on all relays, on all record nodes, on the whole network | 93, 53, 53 |
| Changes of epoch; drains that ended | 46; 40 |
| Reads of records; commands killed or interrupted | 43,358; 1,856 |

None of these three was fixed at that commit:

1. **A restricted send takes passing trouble for a wrong list** (`exit-code`, 9 times in 42007, 42027 and 42050). It refuses with no wait what the allowed relays could not keep if they were empty.
   But a relay with a full disk announces only the capacity that it uses, so five relays of 100 MB "can keep 6.1 MB". In 42007 two of the five had a full disk just then, and in 42027 two had one within the last 2 s.
   In 42050 one had, and the rest of that shortfall was not traced. The refusal is as old as the restrictions. It could stay for names that match no relay, and become a wait otherwise.
2. **Five owners of links never got their package** (42027: `lost` 5, `hang` 5, and `exit-code` 10 for the homes that lost those races). A liar's front calls the real relay with its caller's key, and lacks the keys of
   the homes that come by link. So it calls as a stranger, and the relay refuses the ticket. That makes every liar withhold from those homes, also one that should count as a sound holder. The run had five lying relays, and only they refused.
   Both team members got each of the five packages within 2 s. The front should find those homes' keys.
3. **`safe` after every copy was damaged** (42019, `verdict`). The damage came after the certificate, but 18 s before the send ended. The sender dropped holders that had lost their lots, and went on.
   `custody` said `lost` in between, and `safe` only after the send's exit 0. That the new copies were sound rests on its audits, since nobody fetched again. The lab should ruin only deliveries whose send has ended.

### The starved forwarder, measured

Earlier that day, trial runs had four shared cores. Two at once (41000 to 41002) broke `silent` 59 times. One at a time, 41020 broke it 7 times, while the median `status` took 7.4 s;
41010 to 41012, 41021, 41022 and 41025 passed, as did seed 7, which had caught a stale `inbox`. In 41003 and 41013, with far clients, almost no query was answered and transfers hung, so both were stopped.

Seed 41013 did the same at c3c3f8f, before these changes. The lab's forwarder, which should add 30 ms, was up to 2.7 s late, since Linux gave its session the share of one client.
It now raises its session's priority. It was then at most 0.19 s late, and no transfer hung, though 28 queries still gave up on those four cores. The 20 far runs above broke `silent` nowhere.

### Did a test get looser?

The changes to existing tests, the checker, the fault runs and the simulators' goals since c3c3f8f were read. Nothing had to be restored.

| Change | Judgement |
|---|---|
| `TestASmallCrowdOutlivesItsFullest` wants 6 MB on all six relays, not 0.5 MB on the fullest, and gives repair 2 minutes, not 15 | Stricter, and the checker now judges it too. It passed six times in 6 to 33 s, on two cores that it shared with fault runs. |
| `unmended` is skipped for rig runs without `--mend` | Fault runs never skip it, and that test sets `Mend`. |
| Three tests went with `peak` | The workloads' own tests cover a high peak, and a failure as the worst stretch. The split of idle time went with its code. |
| The quick and the long run | The long one has every earlier seed and size. |
| The scenarios of `seeded` and `sim` | No goal or limit changed, and three scenarios are new. |
| After a quiet month, admission assumes a churn of 1/31 an hour, not 3% | More cautious. |

## The seventh check

Commit 0527c83 lets a restricted send wait for full disks. A model that wrote none of the product checked it on 32 cores, three runs at a time beside CI, at a load of 22 to 87.
Each seed ran once, as `batonlab faults --seed N --keep`. The first three are those that had failed on that send, and the others were new.

| Seeds | Further flags | Failed |
|---|---|---|
| 42007, 42027, 42050 | | 42007, 42027 |
| 43000 to 43008, 43100 to 43106 | | 43102 |
| 43200 to 43205 | `--replace --for 60s` | none |

The 25 runs handed off 1,027 deliveries, 93 of them restricted, and had 30 changes of epoch. No restricted send was refused at once for lack of room.
Only one send shows the new wait: in 42050 a record node refused it as `full`, and it went on to exit 0.

Neither of these is fixed:

1. **A send never stops wanting an extra copy** (42007, `hang` 2). It was restricted to five relays, of which two lied as holders. Its roll call of three holders was clean, but the record nodes, which lost power at about that moment, found it short.
   From then on it said "no relay can take copy 4 of a lot", until it was stopped after 100 s. `wantMore` in `internal/engine/upload/roll.go` raises a lot's `wanted`, and `handOff` does not count the credit again until that many holders have signed.
   So a copy that earns no credit for a moment needs a further sound volunteer for good. This is read from the log and the code. It was not reproduced alone, and why the copy lacked credit was not traced. Commit 0527c83 does not touch that code.
2. **Ten owners of links never got their package** (42027: `lost` 3, `hang` 3, `exit-code` 6; 43102: 7, 7 and 14). This is the lab's fault from the sixth check: the liars' fronts lack those homes' keys. Both runs had five lying relays.
   Nine owners had their tickets refused by fronts. For the tenth, two liars denied having the lot, and the third holder could not be reached through its middle relays, which were fronts too. That the missing key also explains this is likely, but was not shown.

The checker's fault of seed 42019 is not fixed either, and did not show.

Two commits were read for a weakened check, and neither has one:

| Commit | Judgement |
|---|---|
| 0527c83 | The record nodes admit by the same rule, and no test or rule of the checker changed. If any allowed relay has less than a lot free, even because it is full of lots, a package that can never fit now waits until `--timeout`. A disk that is only nearly full can still cause the refusal at once, as can too few allowed volunteers on the roster. |
| b45b1b5 | No rule, limit, fault or workload changed. The forwarder's priority removes seconds of delay that no run meant to add, so runs on a starved machine are milder than they were. |

### As the manual of that release told it

A model that wrote none of the product ran `batonlab faults` at commit 0527c83, on one machine of 32 cores. The 25 runs had 1,027 deliveries, 2,615 faults on nodes with live work, and 11,152 queries that had to be answered.
**22 runs passed and 3 failed.** One cause is in baton and one is in the lab, and neither is fixed. None of the failures shows baton breaking one of the five promises.

| Rules broken | Runs | Cause |
|---|---|---|
| `hang` | 1 | **Baton.** A send that has once asked for an extra copy of a lot never stops wanting it. This one was restricted to five relays, of which two lied about their copies, so it waited for a fourth holder until it was stopped after 100 s. It never said "safe to go offline". |
| `lost`, `hang`, `exit-code` | 2 | The lab. Its lying relays can't pass on a call from a link's owner, and in ten deliveries that owner found no holder but through them. |

The checker also has a known fault that did not show in these runs: it takes a delivery for ruined even if its sender is still running, and uploads it again.

The check did not show everything:

- Runs last minutes, with packages of up to 12 MB and at most 12 volunteers. The last check on many machines was of version 1's transfer code.
- Only separate tests cover expiry, withdrawals, new relays, monthly limits and hours, invite keys, a new root key, `widen`, proofs with files, `watch` and hooks, format 1, the ranking of holders, secrets in traffic, and clients that lose power.
- Relays build little parity in these runs, and rarely drop surplus copies. The rules for admission and surplus among hundreds of volunteers never apply.
- No rule judges how much a resumed command moves twice, or that a refusal for overload was needed.
- Only the verdict `safe` is checked against the disks. While holders are away, a delivery may be called `lost` that is not.
- `custody` can pass 15 s while slow holders keep answering. With four cores or fewer for a run, queries have given up although a quorum was running.

At commit e0a7281, `batonlab seeded random --seed 120000 --seeds 10000` broke no promise of the transfers, and the tests catch all 16 bugs that they plant in the [modelled](../docs/design/development.md#two-simulators) machines.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

Commit 795cae7 was checked by a model that wrote none of the product but the one fix that its trial runs called for. Each seed was new, and ran once. **No promise was broken in these runs.**

| | |
|---|---|
| Commands | `faults --seed 31000 --runs 16 --parallel 4`; the same from 31016, with `--runs 8 --replace --for 60s` |
| Hardware | 32 cores, Linux, beside other work at a load of 24 to 72 |
| Runs; with outbound-only relays | 24; 12 |
| Faults on nodes with live work | 2,837 |
| Power cuts on all relays, on all record nodes, on the whole network | 43, 24, 24 |
| Lying nodes; changes of epoch | 36; 42 |
| Drains that ended; surplus copies dropped | 19; 5 |
| Deliveries handed off; restricted ones | 1,002; 90 |
| Of those, received (the rest were cancelled, revoked or damaged on purpose) | 967 |
| Links used | 188 |
| Commands killed or interrupted | 790 |
| Reads of records checked for order; of those, slices | 19,619; 11,244 |
| Queries that had to be answered | 10,815 |
| Deliveries counted on disks after a power cut, once for each cut | 634 |
| Stripes checked for fair shares | 46 |
| Times checked; compared between proofs | 39,117; 1,902 |
| Edits; second fetches in the grace; releases after a grace | 568; 170; 189 |
| `safe` verdicts of `baton custody` checked on the disks | 502 |
| Searched for secrets | 7.8 GB |
| Receives of a ruined delivery that reported it; rotted deliveries not called safe | 5; 24 |
| Violations | 0 |

At the same commit, `batonlab seeded random --seed 40000 --seeds 10000` broke no promise either. `random-homes` failed in 8 of 2,000 seeds from 50000, where a send never ended.
That is mended, and those seeds pass. Of eight fault runs after the mend, at a load of up to 730, the three with far clients had queries that gave up (`silent`), and one `custody` that answered after 15.5 s (`hang`). No other rule was broken.

Commit 5921ceb, which has the mend, was checked by a model that wrote none of it: `faults --seed 31024 --runs 18 --parallel 5`, once, at a load of 30 to 76. **No promise was broken**
in 774 deliveries, 1,297 faults on live work and 9,080 queries that had to be answered. Seven runs had far clients. The first eight seeds are those above, and the other ten were new.

What those runs do not show:

- Runs last minutes, with packages of at most 12 MB. No expiry or abandonment comes due, no new relay joins, and no member is withdrawn.
- No relay has a monthly limit or hours. Nobody uses an invite key, `widen` or a proof with files, and the root key never changes.
- Relays build only a few rows of parity in a run, and drop surplus only in the runs with too little space.
- `strayed` sees files, not traffic. A drain that ends a second early passes, since repair is that quick here.
- Only `safe` is checked on the disks. While holders are away, a verdict may be `lost` for a delivery that is not.
- All deliveries are of format 2. `internal/e2e/upgrade` tests those of format 1, without these faults.
- Shares are checked after repair, not at the handoff, and among at most 12 volunteers, where they are wide.
  With so few, every copy is in its window, so only tests show that strays don't count.
- Clients never lose power. Secrets are sought on disks and in logs, not in traffic. Tests cover both.
- It ran on one machine. The last check on many was of the earlier transfer code.
- No run lasts long enough to catch a `status` or `inbox` that stays `safe` for over two minutes.
- If every copy is damaged and a lying holder stays silent, `receive` waits for it. `--timeout` bounds that wait.
- `custody` can pass 15 s while slow holders keep answering, and any query can on a starved machine. At loads of 250 and more, runs with far clients have had queries that gave up unanswered.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### The checker

`internal/lab/checker` reads a history and nothing else, and of the code that it judges imports only the epochs' counting rules.
A history is JSON lines, defined in `internal/lab/history`: each command with its times, exit code and
output; a hash of each source and of what stood under the final name after each receive; the faults; and
what the disks held.

| Rule | Is broken when |
|---|---|
| `lost` | a recipient of a handed-off delivery never gets it, and no cancel or revoke succeeded |
| `copies` | after a power cut, the disks of fewer than k volunteers agree on a lot; a relay that lost data or lied since the send began is left out, and lowers k by one |
| `dropped` | a signed lot is on a disk at one power cut and not at the next, before a release could be due, unless the relay drained, or may have been nearly full and k others have it |
| `strayed` | a relay has a file, signed or not, of a delivery that is restricted to others; the lab looks every 25 ms |
| `unmended` | the last answer of `baton custody`, asked for 90 s after the transfers, finds a kept delivery short, or none came |
| `share` | `baton custody` finds a kept delivery whole, and the disks give a lot its k copies only by counting a volunteer beyond its share |
| `silent` | a query says "try later", though no more record nodes than a quorum can spare had a fault while it ran; for `--node`, none but another that lies |
| `wrong-byte` | the final name holds anything but the source: after any run of `receive`, or after a power cut on the recipient's disk |
| `stale` | the reads of one recipient's record, or of a delivery's state, through any record nodes, are not linearizable (porcupine); a release counts as a write that can't begin before its reason |
| `record` | an answer has another root, sender or size, an unnamed recipient, a failure without cause, an end with a recipient still open, or a state after `delivered` that no `add` explains |
| `stamp` | the time of a handoff or receipt is outside its command's run, give or take a second and the errors of all but the f worst clocks (once record nodes have lied or lost data, it may be as late as the read); a proof lacks it, or shows a later one than an earlier proof |
| `grace` | a release is seen before `--keep` can have passed, or though every recipient was revoked before then; a second fetch within `--keep` fails |
| `edit` | a read does not show an `add`, `revoke`, `cancel` or `expire` that had exited with 0; after the release, the revoke of a recipient who has signed need not show |
| `verdict` | `baton custody` says `safe` of a delivery whose copies are all damaged, or for which the disks at the next power cut lack copies that no later loss explains; it says `released` too early, or `uploading` too late. `status` and `inbox` may be two minutes behind |
| `privacy` | a recipient's read shows another. All other rules take its read for one of its own part, and a link or a team for one recipient |
| `link` | two homes get the package by one link, a read shows another owner, or the home that lost reads the record |
| `revoked` | a receive that began after the revocation succeeds |
| `epoch` | a change does not end; two parties have different chains; an epoch lacks its closers, or signs a proof after its end |
| `proof` | a saved proof fails, also with the first or the last epoch's file, or one with a changed bit passes and says something else |
| `leak` | a node's raw disk image, files or log hold a package's text, name or title, or a key of a user, a link or a delivery: raw, in hex or in base64 |
| `capacity` | a relay's lot files add up to more than it offered |
| `exit-code` | a command fails with a code that its situation does not explain |
| `hang` | a query takes over 15 s, or a transfer runs for 90 s from its start or the faults' end, whichever is later |
| `crash` | a node ends by itself, except with a plain error on a full disk |

### A fault run

Each seed draws a cluster of 8 to 12 relays and 5 or 7 record nodes, and 30 deliveries among 6 users.
Eight more go to a team of two and to a link, for which two new homes race, and four are restricted by `--regions` or `--volunteers`.
Two of the 30 have most of the bytes and go to everyone, and five are cut into several stripes. A quarter
of the transfers are killed and run again. Some deliveries are cancelled, or gain or lose a recipient.
Some are kept for 8 s. Others are kept for hours, have both terms changed by two commands at once, and are fetched again at the end.
One run in ten has too little space. In two of five the clients are 60 ms from the nodes, under CUBIC or BBR, so
that they pace, split and race their pieces. For 20 s, up to five faults at a time strike the nodes with the most work:

| Fault | How | Bound |
|---|---|---|
| kill, pause | signals | |
| partition, one-way or two-way; split; loss; slow link | nftables and a traffic class, in the run's own network namespace | |
| a record node left behind | it is cut off until a recipient completes, and asked before its peers can reach it | |
| power loss | the node's own ext4 image is shut down with no flush | |
| slow disk, full disk | the image is frozen or filled | |
| clock jump, on nodes and clients | a build of package `time` that adds an offset | up to 400 days; 15 minutes on all but f record nodes |
| a router forgets; middle relays die or lie | in half of the runs, where a third of the relays are outbound-only; nftables plays the router | |
| old or empty disk, damaged files, gone for good | | k-1 relays in a run, and none in every fourth; one record node at a time |
| lying holders, keepers and record nodes | `batonlab lie`, in half of the runs | within those k-1, and f |
| power cut on all relays, all record nodes, or both | the moment that a `send` or a `receive` exits with 0; one record node starts first, on an old disk, and is asked at once | three in a run, the first before any other fault |
| a relay drains | if that ends, its disk is wiped, and all relays lose power at once | one in a run; it excuses no missing copy |
| every copy of one delivery damaged | | past the promises: `receive` must fail cleanly |

After the faults, every record node is asked for every delivery. Then every copy of one further delivery rots under running relays, and `baton custody` must notice. With `--replace`, the operators' commands replace every record node in turn
during the faults, a third of them dead. A lost disk then counts among the f.

If every copy is damaged and a relay is also gone for good, `receive` can't tell that from a pause and may wait.
Only there it runs with `--timeout`. It may then exit with 75, if it names that relay and leaves no file.

Links and disks need root on Linux. Without it those faults are left out, and the report says so. A seed
fixes the draws but not the processes' timing, so a rare failure may take several runs to repeat. A run that
fails keeps its history and the nodes' logs. `TestPromisesHoldUnderFaults` is two short runs, with no clock jumps.

Such histories say nothing of disks or nodes, so `copies`, `dropped`, `share`, `silent`, `leak`, `capacity` and `crash` are
checked only if you add a history with the faults, censuses, searches and exits. `stamp` takes every record node's clock to be within `--skew`.

## The widened runs

Release 2609d00 passed nearly all fault runs, and could still say "safe" with one copy, "lost" of a sound delivery, and "1 of 1 have signed" of a stranger.
The runs drove only the command line, and judged only the verdict `safe`, against the disks at the next power cut. A model that wrote none of the fixes widened them.

### The lab's own two faults

- **Links' owners and liars** (seeds 42027 and 43102). The seventh check blamed the owners' home keys, and that was wrong: with only those the new test still failed. An owner calls relays with the
  *link's* key, which its home keeps beside the delivery. Fronts now find both.
  Seed 43102 then failed again, for the second cause that the seventh check had left open. A front passed no middle relay's traffic unless its lie was about that, so five lying keepers cut off every outbound-only holder.
  All fronts now pass it on. Each cause has a test in `internal/e2e/lie`.
- **A ruin during a send** (42019). The lab now ruins only a delivery whose send has ended. Teaching the checker about a send that heals a ruin was the other way; it would have needed to know which copies were sound.

### Choices

| Need | Chosen | Not chosen, and why |
|---|---|---|
| What the disks held when a verdict was given | The watcher that already listed each relay's lots every 25 ms now notes each change, with the times of the two looks between which it fell. A hopeful verdict is held against all that any disk may have had meanwhile, and a gloomy one against what relays with no fault had throughout. | Censuses at power cuts: three or four a run, and never at the moment of the answer. |
| Faults at the worst moment | Eight scenes on a second, quiet network of four relays, beside the run. A seed plays four or five. | Only widening the schedule. Each relay is struck every few seconds there, so in two runs not one gloomy verdict could be judged. Scenes after the schedule would have doubled a run's length. |
| The page and the Go package | A half of the existing transfers take those ways, by draws from a stream of their own. The lab calls the page's API as the page does, and `batonlab call` is a user's Go program. | Further deliveries: more cost, and other draws for the named seeds. A browser: seconds of a core for each step. |
| "Nothing waits that a rerun would finish" | An overdue command is run again for 20 s, and `grudge` is broken if that ends it. The patience is 90 s in the schedule, where liars go on lying, and 30 s in the scenes. | Rerunning every command that still waits soon after the faults: it can't be told from one that was about to end. |
| Parity built by relays | One package of 16 MB, cut into 61 rows, sent over 12 s. With a print in the builder, relays built 30 to 41 of its rows in each of three runs. | The same package in the usual shape has three rows, and relays built none of them in two runs. The sender's byte count can't show it, as faults double that. |

With the same two seeds and the same `baton`, on a busy machine, two runs took 87 s and 458 s of CPU before, and 102 s and 597 s after.

### Can it fail?

Each fault was put back into commit 0127a94 by a patch of one to three lines, and the scenes of seeds 52000 to 52005 were played.

| Put back | Patch | Caught by | In seeds |
|---|---|---|---|
| A resumed or repeated send says "safe" unless the delivery is lost | `sender.count` | `handoff` | 52001 to 52005 |
| A revoked signer counts | `account.standingOf` | `standing`, `event` | all six |
| Silence is a loss | `custody.Verdict` | `verdict` | 52000, 52002, 52004: all that play `cut-off` |
| A send never stops wanting an extra copy | `upload.recount` | `grudge`, `hang` | 52004, of the three that play `leave` |

The scene `leave` alone caught the last in 7 of seeds 52010 to 52019. The other three drew a relay whose hours are over, which is gone at once and never a copy that does not count.
Release 2609d00 itself broke `handoff`, `standing`, `event`, `verdict`, `repeat`, `untold`, `grudge` and `hang` in seeds 2 and 3.

### Mistakes in the new rules and drivers

- The page leaves out `safe` when it is false, and the lab took a missing field for an older program's "safe" (50003).
- A failed row of the page has no exit code, so a team's second member, who came after the release, broke `exit-code` (50003, 50007).
- A babbling relay changed the answer to its own check for a copy of itself, under its own key, and stopped itself (50007).
- `handoff` took a count of one copy for an endangered lot (51034, 51041). A draining holder is a source and no copy, so the send was right to upload nothing. The rule now asks the disks, and excuses the count only while a relay is leaving.

### Found in baton

The runs went on while the transfer engine was being changed, on a machine at a load of 20 to 160. Some used a variant with 40 restricted deliveries in place of 4, which found these faults several times as often.

| What | Seeds | Cause |
|---|---|---|
| A send sat silent for over 70 s on a healed network, and a rerun ended in 0.2 s (`grudge`) | 51015, 51016 | A relay that was touched while relays were being told was never told anything again. Mended in 4abed20. Reading the code gave four wrong guesses, among them the clients' clock jumps. |
| A receive of a ruined delivery never ended (`hang`) | 42019, 51016 | Record nodes forgot at each restart which relays had left, so none could say that the lot had not moved. Mended in d48cd39. |
| The same, after four of five record nodes had come back on old disks | 51024 | Nobody is left to vouch. The manual now states that limit. The checker excused the case for twenty minutes. That changed the test in place of the system, so the excuse is gone, and the seed still fails when its faults fall this way. |
| After `widen`, `custody` said `short` for good (`unmended`) | 51012 and 51016, in the variant | More volunteers mean a smaller share each. The asker knew of the widening, and the keepers did not. Mended in f3639c7. |
| A send among two withholding relays gained nothing for 25 to 45 s at a time (`hang`, `grudge`) | 51015, in the variant | Thought to be that the waits which they caused counted as usual. **Not mended:** after 3cb22975, which addressed that, the same seed again had a gap of 70 s. |
| A recipient who was revoked before it had the file list waited for ever (`hang`) | 51024; 51014 in the variant | It began to reread the record only once it had that list. Its first sighting was wrongly put down to a short patience. |
| `inbox` gave up after 11 s, though the record nodes had long served the next epoch (`silent`) | 1 of the replacements, in one of five runs | A batch of reads kept the epoch in which it was made, and each retry used the same batch. 2609d00 has the same code. It now reads singly once its epoch is over. |
| After `widen` during an upload, the new relay got its last lots 10 to 30 s late (`hang`, `grudge`) | 53001, in the scene `widen` | A holder that did not yet know of the widening refused to be followed. It learnt a moment later, but the new relay never asked again, so those lots waited for the sender's rescue. A relay now asks again at its next sweep, every 250 ms while it is refused. The sender's patience is unchanged. Test: `TestANewlyAllowedRelayGetsItsRowsOnceAHolderLearnsOfIt`. |
| Three runs of `inbox` took 15 to 16 s across two power cuts (`hang`) | 61017 | A new rule gave queries time for their bytes, as if on the slowest link, and every retry earned more. A query now gets none once a try has failed. Read from the history; the test is of the rule alone. |

### The runs

Each seed ran once, on whatever commit was newest. No one commit has had 50.

| Seeds | Commits | Failed |
|---|---|---|
| 51000 to 51057, four of them with `--replace --for 60s` | 0127a94 to dd2db00e | 51015, 51016 and 51024 by baton; 51034 and 51041 by the rule `handoff` |
| 42007, 42019, 42027, 43102 | b96e332 | none. On ac69945, 42019 had failed by baton and 43102 by the lab |
| 53000 to 53015, three at a time: 5 min 24 s on about 11 cores | ff79a18c | 53001, 53008 |

- **53001, in the scene `widen`** (`hang`, `grudge`). The relay that the widening let in refused at first, then took 65 of 68 lots, and gained nothing on the rest for 20 s. A rerun took 10 s.
  The cause is in the table above. With six plays at a time, half of each build, the send took over 11 s from the `widen` in 9 of 30 plays before the change, and two of those broke both rules.
  After it none of 30 did: the longest took 10.6 s. Most plays still take 7 to 10 s. That fits the standstill for which the sender waits for the killed relay, which starts anew when a widening restarts the upload; it was not traced further.
- **53008** (`exit-code`). A `widen` met the release in a split vote while record nodes were down, and exited with 75, as the manual says. The rule is older than that behaviour, and allowed no edit to give up. It now allows that, only when a release may be due and a record node has a fault.

## The check of the widened runs

Three models that wrote none of the product each ran 50 new seeds, once, on machines of 8 cores. Mends lie between their commits.

| Commit | Runs | Passed | Handed off | Faults on live work | Failed |
|---|---|---|---|---|---|
| f5b3373b | 61001 to 61050, the four named seeds, four with `--replace` | 56 of 58 | 2,832 | 4,901 | 61017, 61039 |
| ce4364e7 | 62001 to 62050, seven old seeds, three with `--replace` | 54 of 60 | 2,951 | 4,967 | 62013, 62036, 62039, 62045, 62101, 62103 |
| 643507fb | 63001 to 63050, five old seeds, two with `--replace` | 55 of 57 | 2,725 | 4,587 | 63001, 63023 |

Besides one `record`, only `exit-code`, `hang` and `grudge` broke. A script of the first checker's own, for hashes, arrivals and the order of reads, found nothing in 43 histories.

- **A ruined delivery's receive waits** (61039, 62013, 62039, 62045, 63023). **Not mended.** Commit 2609d00 called paused holders a loss, so a receive now waits while a relay that is silent or away may have the lot.
  On a network with churn that is nearly always. In 62013 and 62039 only liars were about, and in 62039 and 63023 a rerun exited 4 at once, so there the wait is a plain fault. The rule stays as it was, and fails.
  An untested lead: the finder asks `NoneAwaySince` about the handoff's time in the record that it read at its start. If that was not yet dated, the answer is no for good.
- **A recipient was told `expired`** of a delivered package (63001, `record`). **Not mended.** Its `status --node` took 4.5 s, across the last receipt and the release, with a two-faced record node about. Reads that began later said `delivered`.
  A slice that has the release, and too few views that say "delivered", falls through to "expired" in `Record.state`. That is read from the code. `Reading.Doubts` is where to ask again.
- **An edit gave up beside a liar** (62036, 62101). One lying vote and one node that restarts look like a split vote, which an edit no longer waited out. It now waits 10 s (643507fb).
- **"Is not changed" can be false**, as a reader of that mend showed with a probe. **Not mended.** With one node down, a liar votes yes, calls itself unavailable at the write, and refuses every later vote. Three nodes have stored the edit, and it shows once the fifth is back.
  Only a split in the write round counts as "may yet take effect", and any failed write round should.
- **A restricted send exits 75** (62103) while two of its five relays are gone and a third is leaving. The manual says so and the checker does not know it. Neither was changed.

### Changes to tests

| Change | Verdict of a second reader |
|---|---|
| A ruined delivery's receive was excused, and also stopped and rerun, when few record nodes had kept their disks | Looser, to fit the product. Both halves are undone (0018af81, 1ea651fa). |
| An edit may exit 75 in a split vote | The old rule was wrong. The first new one hid an edit that never succeeds beside a liar, and ce4364e7 closed that. It is still looser than the old. Its clause for a cancel has no test. |
| The search of limits maps a store whole before it counts the pages touched | As strict: it catches a planted scan. The old count rose sixteenfold whenever a store was mapped anew, and failed 21 of 30 runs under load. |

### Seen once, and not mended

- **`random`, seed 3876**, alone of 10,000, breaks the rule on grudges. The model is at fault: two overlapping throttles leave a link 266 bit/s, and four packets queued then hold it until second 189, long after both have ended.
- **A paused send said "safe" with one copy** in 3 of 192 tries of the script for that fault, and left no log. The script tells that a send has decided by a file that is no longer written; one of the three had no such check, and two had a stand-in.
  All three came while the machine was at its busiest. No way was found for the machine to end on an old receipt, so the guess is a pause between its decision and its last line. That is not shown.
- **`TestRelaysBuildTheParity`** failed once in a whole suite on 8 cores, and in 1 of 12 runs that shared four: the sender put all the parity. Commit 2609d00 passed 12 of 12 there.
  `TestLyingBuilders/spoil` failed once too, as no holder ever took a piece from a builder. The suspect was df8954ec, which races the last row's builder sooner. But with 24 runs on 8 cores the first test failed 2 with it and 1 without,
  and without it `third-cut-off` misses its goal. So it stays, and why a busy sender gives up on every builder is not known.
  It is not `uplinkIsTheLimit` either: with a print in it, that allowed building at all 360 askings of 72 runs, of which 11 were over the test's bound.
- **`whohas -seed 497554988 -stories 1`** fails every time, alone of over 3,000 stories. A recipient is told `delivered` after the sender has revoked another signer, which its part of the record does not show.

## The check after b613c1b

Since that release, links can be looked at and can lapse, a relay lists its signed lots, and a change of record nodes waits for four of five.
A model that wrote none of the code did this check, with the lab and with a separate driver and checker that share no code with it. Each seed ran once.
None of the five promises was broken. The check did not pass whole: in two of the lab's runs, five queries were too slow.

| Tool | Commit | Runs | Deliveries | Commands | Faults | Failed |
|---|---|---|---|---|---|---|
| `batonlab faults`, seeds 91400 to 91435 | 0893515e | 36 | 1,706 | 39,642 | 2,588 on live work | 91407, 91428 |
| The separate driver, whose runs have no seeds | 0893515e; the last run b598d14c | 6 | 204 | 5,793 | 456, and 1,009 very short pauses | the first, by its own outdated rule |

The lab's faults included 118 clock jumps, 158 slow disks, 73 old disks and 29 cases of damaged files, and a power cut on all relays at a handoff in every run.
The driver's runs had ruined deliveries, drains, outages, four replaced record nodes, and one upgrade from b613c1b under load.

### The complaints

- **Slow queries** (`silent` three times in 91407; `silent` and `hang` in 91428). **Not mended.** Four runs of `status --node` gave up after 11 to 12 s, and one `inbox` succeeded after 15.8 s.
  All runs shared 10 cores of a machine whose load was 70 to 230. In 91428 the median `status` took 5 to 8 s at that time, whichever node it asked.
  In 91407 all three asked a node that had just come back on an old disk. It had caught up within 3 s of their start, and then answered others in up to 11 s.
  The rules are right. The histories fit the known issue of record nodes that get too little CPU, but no profile shows that.
- **Two relays exited with 5 on old disks** that had none of their lots, and one of them so never deleted two released deliveries. The manual says that a relay exits then, and the driver did not know.
  The driver now runs `relay restore` after that message, as the lab does. The case did not come again.

### Links

The driver's guests now look at links, and use them around the time when they lapse. The checker has seven more rules:
a look shows the sender's files; it fails for a link that is revoked, another's or lapsed; it fails only with cause; it does not use the link;
a lapsed link can't be used; no link lapses early; and one that was used in time keeps working.
They held for 66 looks that succeeded, 150 that were refused, and 75 receives by link. The checker caught all 22 lies that were planted in these histories, four of them about links.

### Drains are slow while other relays fail

An earlier run had stopped five of seven drains at 40 s. Here each was followed to its end, at `--time-scale 10` and with up to two other relays faulty at a time; in one run most nodes were also killed at once.
One order went to a relay that had exited as above. The other 11 drains all ended, with k other copies of each lot that the checker could judge. Five took over 40 s, and the longest 90 s.

| With the same settings, in one run each | Seconds for each drain |
|---|---|
| b613c1b | 6, 9, 18, 19, 32, 69 |
| 0893515e | 4, 8, 45, 86 |

That is too few to show a difference. Two of the slow drains were traced:

- A drain ends only when one round finds k other holders of every lot. In the drain of 86 s, the last lots had their copies from second 60 on, but their holders were struck in turn until second 84.
- A round asks about one delivery after another, and each can wait 3 s for a silent holder. In the drain of 90 s, `drain_left` stayed at 42 from second 30 to second 75, though from second 45 the relay had only 11 lots.
  So one round lasted over 30 s. The cause is read from the code, and b613c1b has the same loop. **Not mended:** it costs only time, but more for a relay with many deliveries.

### Not covered

- No holder was made overdue with its scrub. That takes over an hour at these time scales, and a clock jump does not count as running time. Only the rule's own tests cover it.
- No run had links with passphrases, a rescue or a record node that moves. The separate driver has no clock jumps, so no link lapsed by a wrong clock.
