# The peak on many machines, after the control traffic was cut

## The question

Does the brief's peak hold with a core for each relay? One machine can't say: `fleet-1000` has 354 relays, 639 users and 300 live deliveries, and 300 relays alone filled its 32 cores after a restart.
`fleet-100` comes first, with today's program and with f6dab36, on a core for each of its 100 hosts. The goals are no broken promise, a fifth of f6dab36's control calls, and under 1.1 times the due bytes stored.
If no promise breaks, `fleet-1000` follows with seed 1001, and all relays restart once it has ended.

## The answer

The peak holds: all 639 transfers ended with the right bytes, and a restart of all relays left no jam. But only one of the three goals is met in full.

| Goal | `fleet-100` | `fleet-1000` |
|---|---|---|
| No broken promise | none in 177 commands | **3 of 2,439 commands were too slow**; nothing lost, no wrong answer |
| A fifth of f6dab36's control calls | **53%** | not compared |
| Under 1.1 times the due bytes stored | 1.004 | 1.028, and 1.065 after the restart |

## How it ran

The program was commit 446b9d57. Each run was made **once**, so small differences mean nothing. All three took 344 core-hours.

```sh
batonlab play fleet-100 --baton BATON --dir DIR --keep OUT --own-network --mtu 9000 --table --mend --machines LIST --self N
batonlab play fleet-1000 --seed 1001 --restart ...   # with the same flags
```

- The two runs of `fleet-100` were side by side, each on its own 100 virtual machines of one core.
- `fleet-1000` had 126 machines of eight cores, with seven or eight hosts on each, since 1,000 small ones would have taken too long to start. So a busy process could borrow a neighbour's core. No machine was over 81% busy in any 10 s.
- Its lab had the commit "Let a play end with a restart of all relays", which adds `--restart` and deals each machine as many hosts. That has no test, and was removed again. The workload was unchanged.
- Round trips were 10, 80, 160 and 250 ms. The network's timers ran ten times as fast, which raises the calls that they drive.
- Times are rough. Tunnels shared the machines' cores, processors differed, and some machines lost over half of their CPU to their hosts.
- A script added up the lots on the living relays' disks every 10 s. The due bytes are three copies of every lot, with its parity and hashes. The counts of calls lack the relays that were destroyed.

## `fleet-100`, against f6dab36

40 relays, 25 deliveries of 7.2 GB in all, 28 recipients. Two relays and a record node are destroyed at second 300.

| | f6dab36 | 446b9d57 |
|---|---|---|
| Senders' stretch: half, 90%, last | 1.155, 1.69, 1.98 | 1.137, 1.49, **2.03** |
| Recipients' stretch | 1.025, 1.23, 1.80 | **1.035**, 1.14, 1.17 |
| The whole, over its limit of 644 s | 1.05 | **1.06** |
| Calls that relays answered | 468,902 | 247,641 |
| of those: probes and audits | 232,618 | 103,323 |
| announcements | 104,072 | 30,158 |
| attachments at a middle relay | 65,059 | 55,725 |
| lookups | 24,347 | **31,436** |
| the clock | 31,252 | 15,049 |
| Record nodes: calls; polls of the roster | 25,470; 131,470 | 25,630; 120,958 |
| Relays' CPU-seconds for each GB sent or received | 24.6 | 19.1 |
| Stored, over the due bytes, which are 3.3 times those sent | 1.052 | 1.004 |
| Recipients' reports that a holder refuses, in the keepers' logs | 48 | 0 |

f6dab36's last recipient lost two thirds of its core to its host, so that 1.80 is not the program's. f6dab36 meets the goal for stored bytes here too.

**Why the calls only halved.** Three working keepers in place of eight can cut the watching to three eighths at best, and it fell to 44%. That alone is 22% of f6dab36's total.
Attachments, lookups and dial-backs, another fifth of that total, hardly fell. So a fifth needs rarer probes as well as fewer keepers, and fewer calls through middle relays.

Before these runs, `fleet-1` was played on one overloaded machine, and its three short sends were **slower** than with f6dab36: medians of 1.35 and 1.40, against 1.19.
They sent 19 to 25% more than their bytes, against 10%. Packages under 32 MB now have more parity, which may be the cause. In `fleet-100` the short sends' median was better: 1.38 against 1.57.

## `fleet-1000`

354 relays, 300 deliveries of 56 GB in all, all live at once. 18 relays and a record node are destroyed at second 300, and the reachable relays' uplink was then 83% in use.
The record node was replaced in 19 s. The whole took 715 s, which is 1.11 times its limit.

| Stretch | Count | Half | 90% | p99 | Last |
|---|---|---|---|---|---|
| Senders who need about 20 s | 100 | 1.39 | 1.65 | 2.11 | 2.24 |
| 1 to 5 minutes | 100 | 1.144 | 1.21 | 1.35 | 1.50 |
| over 5 minutes | 100 | 1.092 | 1.127 | 1.21 | 1.31 |
| Recipients who need about 20 s | 100 | 1.099 | 1.25 | 1.46 | 1.52 |
| 1 to 5 minutes | 99 | 1.032 | 1.072 | 1.39 | 1.39 |
| over 5 minutes | 140 | 1.023 | 1.060 | 1.12 | 1.21 |
| of those, the crowd of 40 | 40 | 1.033 | 1.085 | | 1.21 |

No transfer here needs the 30 minutes for which the goals of 1.015 and 1.01 are set, but the longest are far from them.

### Where the users' time went

| Seconds beyond what the line needs | Half | 90% | Last |
|---|---|---|---|
| The 162 sends that met the faults | 24 | 38 | 93 |
| The other 138, most of them shorter | 9.5 | 15 | 28 |
| The 93 receives that met the faults | 5.2 | 17 | 70 |
| The other 246 | 3.5 | 8.7 | 37 |

Senders' lines were full for 95% of their time, and recipients' for 98.5%. Computing and disks took under 0.1%.
Senders lost 5,377 s in all: 35% to pieces beyond the package's size, 44% to other bytes on their lines, and 22% to waiting.
The other bytes are handshakes, calls, frames and what TCP sent again; I did not tell them apart. The median sender had 145 connections.

**Why the last were last.**

- The ten worst stretches are all sends of 20 s. They lost 3 to 7 s to more bytes, and 7 to 22 s to waiting. Nine of them ended with 6 to 8 s of idle line.
  In the logs of the worst two, holders vanish during the upload and others fall behind. The sixth worst had no fault and dropped no holder: at 100 Mbit/s, it waited for its 110 holders to finish.
- The sender that lost 93 s and the recipient that lost 70 s, who ended the run, were on machines that lost 62% and 45% of their CPU to their hosts. So were six of the ten worst recipients, by 36 to 61%.
  The other four waited 5 to 8 s while receiving, and I did not trace why.

### The three slow commands

The checker allows a query 15 s. Three of 601 runs of `baton custody` took 15.2 to 15.9 s, and it counts each as a `hang`. All three ended with exit code 0 and a verdict. Two came before the restart.

The 14 slowest runs were all by users of 2 Mbit/s, with a delivery of 73 MB on 108 to 124 holders. The command audits every holder, and 115 audits of 16 KiB need 8 s on that line before any handshake.
The promise lets a query go on while its answers are still arriving, which the checker does not look at. So it may be stricter than the promise here. I changed neither, and the three stand as found.
The cause is in the program either way: 73 MB lies on 115 relays.

A second reader, a model that wrote neither the program nor the checker, found **no broken promise: the checker's limit is stricter than the promise**. [The promise](../docs/design/promises.md) is that a query gives up after 11 s unless its answers are still arriving. The 15 s are the checker's own allowance, and some comments in the code still call them promised.
Past 11 s, `custody` goes on only while holders answer within 3 s of each other, or for the time that its bytes need. A failed call counts as no answer.

The reader did not see the fleet's logs, and repeated the case on one busy machine: 40 MB on 40 relays, through a proxy that limits what the user receives. Each line is one run.

| The line | The last byte came | It ended | Verdict |
|---|---|---|---|
| 250 kB/s | 3.7 s | 3.8 s | `safe` |
| 80 kB/s | 11.9 s | 12.1 s | `safe` |
| 60 kB/s, twice | 15.3 and 17.5 s | 15.4 and 17.6 s | `safe` |
| 50 kB/s | 15.8 s | 15.9 s | `unknown`, with 29 silent holders |
| 60 and 80 kB/s, cut at 12 s | 12.0 s | 16.3 and 16.4 s | `unknown` |

A holder costs about 24 kB, so 115 of them keep a line of 2 Mbit/s busy for 11 s or more. Ending at 15 s would only turn a true `safe` into `unknown`. After a cut it ended in 4.4 s, and the time beyond the 3 s was not traced.
Neither side was changed, and the three complaints stand. The checker could tell such a run from a hang only if the history said when answers arrived.

### The restart

All 336 living relays were killed at once, and started 5 s later. Meanwhile 90 users of 20 Mbit/s or more sent 1 MB each, over one minute.

| A send began, in seconds from the kill | -10 to -5 | -5 to 0 | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 48 |
|---|---|---|---|---|---|---|---|---|
| It took: half | 3.0 | 11.3 | 9.0 | 4.7 | 6.5 | 4.2 | 3.4 | 3.4 to 4.1 |
| the last | 4.0 | 17.2 | 13.5 | 6.0 | 7.6 | 5.3 | 4.2 | 4.5 |
| The median machine's cores | 7% | 7% | 4% | 18% | 36% | 34% | 27% | 5 to 11% |

No send failed, and the pace was about back 20 s after the kill. From 10 to 20 s after it, all 300 senders ran `baton custody`, which is part of that load. Each first answer was `safe`, with three copies.

But **keepers gave 2,400 orders of repair, though nothing was lost**, beginning 10 s after the kill. That is as many as in the whole run before, and it stored 7.5 GB more.
The fast timers make the 5 s count as 50, and give a relay a tenth of the time to come back. I don't know whether it happens with true timers.

## The largest remaining cost

**A delivery has too many peers, and each costs calls and handshakes.** With 64 volunteers or more, a package of 73 MB lies on over a hundred relays.

- For users, that is the likeliest source of the senders' largest loss, the 44% of other bytes, and it is the cause of the slow `custody`.
- Relays answered 2.33 million calls in 715 s: 698,000 attachments, 666,000 probes and audits, 404,000 announcements and 349,000 lookups. Nodes accepted 1.71 million TLS handshakes, and 5% of the keepers' probes failed.
- Relays took 32 CPU-seconds for each GB, against 19 in `fleet-100`, where no delivery can have more than 40 holders. That is only a tenth of a core each, so it kept nobody waiting. I took no profile.
- A record node took about half a core and 339 MB, and a relay 241 MB at most.

Fewer holders for packages under 1 GB is what I would try next, weighed against what their shape gains in safety.

Two smaller leads:

- Senders dropped a holder about 2,600 times, and 400 of those came before any fault.
- By the medians of each speed of line, 1.2 to 1.5 times the recipients' bytes arrived at their lines' queues, and 1.8 times in the crowd, though they fetched only 1 to 2% too much. The rest was probably dropped there and sent again, at the cost of the relays' uplinks.
  f6dab36 shows the same in `fleet-100`. The packets of 9,000 bytes may cause it.
