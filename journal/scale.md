# What broke on 10, 100 and 1,000 machines

There were two rounds. [The last section](#the-figures-in-full) has the figures of the second. Every run was on a
later commit than the one before, so no comparison here changes only one thing.

| Stretch, median and p99 | Senders, first round | second | Recipients, first round | second |
|---|---|---|---|---|
| 10 machines | 1.33, 1.34 | 1.22, 1.24 | 1.19, 1.31 | 1.07, 1.20 |
| 100 | 1.25, 4.36 | 1.24, 4.10 | 1.03, 1.22 | 1.04, 1.17 |
| 1,000 | 74 of 300 hung; the rest 3.87, 10.7 | 1.25, 1.73 | 1.14, 1.55 | 1.09, 1.24 |

## The first round

### 10 machines: the sender blamed relays for its own full link

The sender at 250 ms called three of six healthy, nearly idle relays down or late. It sent 1.26 times
its package, and the three deliveries took 5.1 times their size on disk, where 3.3 is due. Its pieces
filled its link, and its small calls timed out behind them. Packets of 60,000 bytes probably made it
worse: 66 flows of four packets each are several times what that path holds.

The sender now bears silence while its pieces move (3cff87e), and spares have a budget. On 100 machines,
with 9,000-byte packets and before that change, sends were 1.10 to 1.14 times their size, and no relay was
called down before the faults began. So the packet size may have been most of it.

### 100 machines: admission waited for repair that was not running

Nothing was lost, and 40 recipients of 20 GB kept their links full through every fault. Even those in
the site that was cut off stayed at 1.07 or better.

After 4 of 43 relays were destroyed, a send was refused for about 80 s: "369 of 1540 lots are short of
copies". Next to no mend was running. Those lots were sitting out the two minutes that a rebooting holder
gets, so the refusal protected nothing. They no longer count in the backlog (d7b7fad). On 1,000 machines
all 300 offers were admitted, but most came before the faults.

No metric counted a relay's requests, so I added `baton_relay_requests_total`.

### 1,000 machines: a quarter of the sends never ended

Starting 600 relays and joining 394 users worked at the first try. The uploads then brought a fault
that the smaller runs did not have. The test network's tunnels gave way on about 40 relays, which could
reach some peers and not others, and stayed on the roster.

74 sends stopped with nothing queued and nothing in flight. All their logs end in one cycle: a relay
lags, its lots get spares, and a spare is dropped because it "takes lots and does not sign for them".
The one that I read closely never logged "lot stands still", the rule that exists for this case.

Two rules raced. A lot is served directly once nothing in it has moved for 10 s and four round trips.
But a lot with five holders swapped an idle one after 10 s flat, and the newcomer copied what rows it
could get, which counted as movement. A row that only a half-reachable holder had was never sent again.
The tests had holders that pass nothing on, but none that met this case.

A spare is now swapped only after the lot has been found stalled (b477a05).
`TestReplacingSparesDoesNotHideAStalledLot` goes through 25 holders without the change, and passes with it.
There was no time for a second run, so I don't know that this was the only cause.

The sends that did finish were slow too: a median of 135 s over their bytes' time. The 75 senders at
200 Mbit/s logged over 15,000 "lags" and "silent" verdicts. Each spare opens more connections, so the
sender's hedging may have fed the overload. A send of 100 MB is spread over about 210 relays, and so meets
nearly every bad one; fewer holders for small packages is what I would try next.

Recipients, who ask another holder when one is late, did far better on the same network, though most
of them ran after the worst was over. The 826 receives that ran all ended with the right bytes, with 6%
of the relays and a record node gone.

### My own mistakes

- I started the load in groups, and that took minutes. Most senders began late and in two bursts, not
  spread over three minutes as planned, which made the peak sharper.
- The load gives a user one transfer at a time, so each hung send also blocked that user's receives.
  My logging wrapper around `send` did not end at the load's deadline, so those sends are missing from
  the history. Together that made 513 of the checker's violations, and left 230 receipts untested.
- The metrics file was too large for the last fetch, and I gave the machines back without reading the
  fetch's result. Only the few readings that I had taken by hand are left, and none of the new counter.

## The second round

### A rig first

Only the cluster had distance, and a run there took minutes and a share of a small budget. The kernel here has no
netem, so `batonlab far` gives each host a TUN device, and one Go process holds the packets in a heap until they
are due. A queue of 50 ms with a rate stands on each side of every link.

I checked it against the virtual machines' figures for the code of the first round:

| 200 Mbit/s, 200 ms | Virtual machines | `far` |
|---|---|---|
| 1 MB handed off, round trips | 17 | 17.2 |
| 500 MB at 2% loss with BBR, send and receive | 31.2 s, 26.3 s | 32.7 s, 26.6 s |

baton asks for BBR on each socket, so a namespace's default would not give CUBIC. A route's `congctl lock` does.

### The measurement

- The checker's search was exponential in the number of readers at one time, and 40 recipients polled one record.
  A record only grows, so each answer is right during one stretch of time. Of all reads with that answer, only the first
  to end and the last to start can decide. A test holds the verdict equal to the full search's on 3,000 random
  timelines. The first round's record with no verdict turned out sound: 603 violations, not 604.
- Sources are written before the start is given, so the sends start on the common clock. The 20 GB one still
  began 28 s late on 1,000 machines: its source took 109 s to write and hash, against 71 s on 100.
- Each machine samples its own metrics, and hands them with its logs to one collector. All 1,000 came to 7 MB.

### 270 machines: relays ran out of processor

The test network changes above 256 machines, where it opens tunnels on demand. So I rehearsed on 270, with 171 relays of
one core and 80 sends that start within 40 s. That is an overload, and denser than the large run.
Nothing hung, but the median send took 2.5 times its link's time. I had expected the tunnels to be the cause. The
relays' metrics showed three of baton's own:

| What the metrics showed | Cause | Change |
|---|---|---|
| With 1,100 idle sockets a relay used half a core to serve 30 to 50 Mbit/s. Earlier in the run it had moved 260 Mbit/s on 0.22. | It sat at its soft memory limit, and the collector ran without pause. | fbba7f4: idle buffers are let go, and the limit stays above the live heap. |
| A 250 Mbit/s relay got 1,290 MB and a 100 Mbit/s one 112 MB. | Placement favoured fast relays far beyond their share. | 7f665d9: in step with the uplinks. |
| 31 GB were served at the top priority, for 31 GB of packages. There were five have-list polls for each put. | Senders took busy relays for bad ones, and their spares added load. | 7f665d9: spares have a ceiling and no priority, and polls are rarer. |

| The same script | f9a47f9 | 7f665d9 |
|---|---|---|
| Senders, median and worst | 2.51, 3.85 | 1.82, 2.83 |
| Recipients, median and worst | 1.10, 1.31 | 1.08, 1.17 |
| A fast relay's CPU while it serves about 75 Mbit/s, cores | 0.55 | 0.04 |
| Largest relay's memory | 291 MB | 283 MB |

I fetched the second run too early, and have the metrics of only 103 relays. Their cores were still full for about 20 s, three
quarters of it outside baton. The memory was over the 256 MB allowed, with up to 2,000 sockets, so a7e2782 bounds the idle ones.
On 1,000 machines the most was 1,130 sockets and 233 MB.

Neither the 100 machines nor `far` with a few senders showed any of this. It takes many senders on each relay.

### 100 machines: nothing new

This time three relays were half-reachable from the start, the fault that had hung the large run. No send took more than
1.32 for it. The two worst began in the site that was cut off, and waited for the record nodes.

### 1,000 machines: it passes, and misses the goals

All 300 sends and 1,176 receives ended, though 13 relays again had broken tunnels. A send now uses about 100 relays
rather than 210. All 300 senders logged 1,555 suspicions, where 75 of them had logged over 15,000.

To fit the budget the run differed from the first. Harder: the relays had 123 Gbit/s rather than 165, all on one
core, and the packages were 197 GB rather than 181. Easier: the 20 GB went to 3 recipients rather than 40, so the receives
were 708 GB rather than over 1,213. And the sends started as planned rather than in two bursts. I can't say how much of the
gain is due to that.

What is left:

- The median sender's 1.25 is 1.10 of parity and about 6 s of fixed cost, half of it after the last byte. The goal
  leaves a send of 20 s one second for all that.
- The tail is holders that die or can't be reached at the end. In the worst roll call, 33 s, one holder was absent, then five
  more that had just been destroyed, then another, and each round was found and mended in turn.
- Under load a record node answers nine times as many roster polls as when idle, which is two thirds of its requests.
  It used under a core, so I left that.
- Few sends and receives overlapped. `batonlab peak` mixes them, but only on 56 relays.

### The long link: a longer package found a latch

Sends of 500 MB without BBR looked well, at 31 to 33 s. At b2bd0d3 the first send of 2 GB took 234 s, against about 100 s with BBR,
and the second was slower still. Half a minute in, a trial with more flows took the pieces' time past 4 s. The sender took that for a full link, and stopped
cutting pieces into parts. Whole pieces under CUBIC then took 10 to 19 s, so the jam never seemed to end. The rule now looks at the
best time so far (3358580), and the same send takes 111 s. I had meant the 2 GB runs only to show the fixed costs fade.

Two things there are not explained. One send of 500 MB in twelve began with 12 flows rather than about 80, and took 40 s. My guess is that
loss on its first calls looked like the queue of a slow link. And 2 GB with BBR took 100 to 104 s at b2bd0d3, but 109 to 112 s
at 3358580. Those ran three at a time on a busier machine, and I did not separate that from the change.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

At all three sizes every send was handed off, every recipient got the right bytes, and the history checker
found no violation. **No size meets the p99 goals for stretch,** 1.15 for senders and 1.05 for recipients.
On 1,000 machines p99 is 1.73 and 1.24. The 20 GB delivery there is within both goals; shorter ones lose a few seconds each.

![Stretch, throughput and control load at the three sizes](plots/scale.svg)

### The runs

Each size ran once, on virtual machines in three sites that are 80, 160 and 250 ms apart, with BBR and
packets of up to 9,000 bytes. All three ran before the sender's changes for slow and lossy links, b2bd0d3 and 3358580.

| Machines | 10 | 100 | 1,000 |
|---|---|---|---|
| Commit | 46096f3 | d9f59c3 | 46096f3 |
| Relays × Mbit/s | 5 × 1,000, 1 × 300 | 9 × 400, 20 × 1,000, 14 × 2,000 | 180 × 100, 420 × 250 |
| Their uplinks together, Gbit/s | 5.3 | 52 | 123 |
| Users × Mbit/s | 3 × 100 | 10 × 100, 40 × 600, 1 × 1,000 | 130 × 25, 152 × 100, 108 × 200, 4 × 1,000 |
| Deliveries | 3 of 260 to 400 MB | 20 GB to 40 recipients, and 20 of 260 to 450 MB | 20 GB to 3 recipients, and 299 of 100 MB to 2 GB to 1 to 40; all 300 live at once |
| Faults | 1 relay destroyed | 3 relays cut off from half of the others for 380 s; the 20 GB sender destroyed after its handoff; 4 relays destroyed and replaced; 4 lose power; a site cut off for 80 s | 18 relays destroyed under 140 sends; 18 more and a record node destroyed at the peak of the receives |

On 1,000 machines the sends start over 160 s, and the receives follow from 215 s on, so few of them overlap.

### Results

Stretch is a command's whole run time over the time that the package needs at the link's cap, which
is always 20 s or more. With under 100 transfers, p99 is the worst. Simulated figures are in brackets.

| Machines | 10 | 100 | 1,000 |
|---|---|---|---|
| Admitted and handed off | all 3, 0.96 GB | all 21, 26.8 GB | all 300, 197 GB |
| Received whole | all 4, 1.2 GB | all 64, 808 GB | all 1,176, 708 GB |
| Checker's violations | 0 | 0 | 0 |
| Senders, median | 1.22 (1.10) | 1.24 (1.10) | 1.25 (1.10) |
| Senders, p99 | **1.24** (1.11) | **4.10** (1.11) | **1.73** (1.25); the worst 2.18 |
| Recipients, median | 1.07 (1.00) | 1.04 (1.00) | 1.09 (1.00) |
| Recipients, p99 | **1.20** (1.00) | **1.17** (1.01) | **1.24** (1.01); the worst 1.35 |
| Plain TCP, p99 up and down | 1.02, 1.02 | 1.04, 1.02 | 1.04, 1.03 |
| 20 GB: sender | | 1.13 | 1.14 |
| 20 GB: recipients | | 1.02, and up to 1.12 in the site that was cut off | 1.02 to 1.03 |
| Packages to recipients at most, Gbit/s | 0.27 (0.30) | 23.8 (24.6) | 36.4 (38.8) |
| Uplinks busy, on average and at most | 5%, 11% | 25%, 50% | 20%, 32% |

| Control traffic and load | 10 | 100 | 1,000 |
|---|---|---|---|
| Requests a relay other than for pieces, a second | 5.5 | 7.8 | 16 |
| Have-list polls among them | 4.4 | 5.5 | 11 |
| Keeper messages a relay, a second | 0.8 | 1.8 | 4.3 |
| Announcements a relay, in all | 52 (680) | 530 (1,700) | 890 (1,300) |
| Requests an idle record node, a second | 1.0 (0.4) | 3.3 (2.9) | 40 (40) |
| Requests a record node, a second, on average and at most | 3.9, 7.4 | 61, 150 | 560, 1,000 |
| Roster polls among them, on average | 1.2 | 49 | 360 |
| Record node's CPU, cores, on average and at most | 0.005, 0.012 | 0.02, 0.05 | 0.34, 0.88 |
| Largest record node's memory | 30 MB | 54 MB | 269 MB |
| Relay's CPU, cores, on average | 0.05 | 0.11 | 0.07 |
| Largest relay's memory | 119 MB | 213 MB | 233 MB |

Keeper messages are announcements, lookups, probes, audits and orders. The work differs between the sizes,
so the rows don't show growth with the number of relays alone; [bookkeeping](bookkeeping.md) does.

### Where the time goes

| | |
|---|---|
| Parity | These senders uploaded it all, so none got below 1.10. |
| A typical send | On 1,000 machines it loses 6 s more: about 1 s at the start, 1 s under way, 3 s from its last byte until every lot is signed for, and 0.4 s in the roll call. One of the 300 was within 1.15. |
| The worst sends | Dead or unreachable holders are found and replaced, up to three rounds in a row. Sends that ended before the 18 relays died have a p99 of 1.48, and those under way 1.95. 25 roll calls took over 5 s, and the longest 33 s. |
| A cut-off site | The two worst sends on 100 machines began there, and waited for it to come back. The other 19 are at 1.13 to 1.32. |
| A typical receive | It loses 3.6 s on 1,000 machines. Those that need under 30 s have a p99 of 1.28, and those that need over 60 s 1.14. |

### Method

The networks were set up with the operators' commands, at the default timers. Each user
had a machine, and ran its part of one list of deliveries:

```text
batonlab load --script deliveries.json --users users.txt --cued --logs logs --history history.jsonl HOME
batonlab check --skew 100ms */history.jsonl
```

The script is a list of `{"bytes": N, "from": SLOT, "to": [SLOT]}`. A slot is `{"user": 0, "seconds": 12}`:
a user's place in `users.txt`, and when its transfer starts. With `--cued` the load writes its sources, prints
`ready`, and reads the common start in Unix seconds. A user's receives take turns, and none waits for more than
two minutes. A command that still runs at the deadline is ended, and counts as hung.

Times come from the histories, and the rest from every node's `/metrics`, read every 5 or 10 s. "At most" is the
busiest 30 s, or 10 s on 10 machines. Throughput spreads each receive's bytes evenly over its time. The load's
own `inbox` and `status` calls are part of the record nodes' work. The histories note no faults and nothing of the
disks, so some of the checker's rules don't apply.

The simulator got the same relays, sizes and links through `sim.Scenario.Jobs`, and lost the same share
of relays at once. It starts all sends together, and has no round trips, no half-reachable relays and no cut-off site,
so its median stretch is a floor. Its throughput is the script's receives at that stretch. Of a record node's
requests it models only the relays' signs of life.

### The machines' limits

| | |
|---|---|
| Plain TCP | Just before each run, all users at once moved 20 s of data over 24 flows to random relays, half of them up and half down. So the links' rates don't explain the figures above. |
| Processors | Traffic goes through tunnels that use the machines' cores. On 1,000 machines every relay and all but four users had one core. At the peak of the sends the median 250 Mbit/s relay was 74% busy, 16% of it baton. The 200 Mbit/s users' cores were full in their busiest 10 s. How much stretch that adds is unknown. |
| Broken links | On 1,000 machines, 13 relays had tunnels that were missing, full or silent at the end of the sends. Of 14,200 plain connections that were tried to live relays during the run, 0.8% failed or got no answer in 10 s. |
| Variation | Speeds vary between runs, and processors by up to a factor of 2 between machines. |
