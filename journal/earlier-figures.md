# Earlier figures

[Performance](../docs/performance.md) gives one current figure for each goal. It had grown to twice that size, with seeds, ranges, other runs and comparisons with earlier builds, and a reader could not tell which figure counted.
This is that page in full, as of commit 7fa8ceb. "Now" means that time, and version 1 is commit 3108eda. The first working build, commit 1233a49, is [the baseline](baseline.md).

**Stretch** is a user's whole wait, divided by the time that the package's bytes need on that user's link (at its TCP payload rate, and 20 s at least). A stretch of 1 is perfect.

## The main job

The workload `long` has eight sends and 27 receives of half an hour side by side, among 72 relays in three regions. They ask for 57% of the reachable uplink. Each hour 5% of the relays leave, and 5% reboot.
Cells are the median and the worst. The seeds were not used for tuning.

| `batonlab seeded long --seed 2001 --seeds 13`, modelled | Now | 2609d00 | Goal at p99 |
|---|---|---|---|
| 104 sends | 1.010, **1.017** | 1.042, 1.076 | 1.015: **missed** in two seeds |
| Their extra bytes | 0.6%, **1.2%** | 3.4%, 6.5% | 1% |
| 351 receives | 1.005, 1.007 | 1.005, 1.006 in two seeds | 1.01 |

At the later commit 1f7a78e, the 32 sends of seeds 3001 to 3004 had at worst 1.013 and 0.8%.

**On real processes both goals are missed.** `batonlab play long --seed 2001` ran once at commit 38981a7, on 120 virtual machines of one core, 80 to 250 ms apart. All 44 transfers ended, and no promise was broken.

| From 30 minutes | Stretch | Extra bytes |
|---|---|---|
| 8 sends | 1.031, **1.058** | 0.9%, 1.7% |
| 27 receives | 1.015, **1.039** | 0.3%, 0.4% |

Those machines are slow: 57 were over 70% busy at some time, and the busiest full, in good part with passing packets. Transfers at 200 Mbit/s took 1.12 to 1.37. A client peaked at 473 MB, and a relay at 255.
Commit 2609d00 has not run there.

### The load held

The **load held** is the highest multiple of `long` at which both goals are met. The links could carry 2.54, and the goal is 2. It is **missed**: 1 for sends, and 1.75 for receives.
These are `batonlab seeded long --load LOAD --seed 3001 --seeds 2`, at about commit 6ec1dfb. Commit 2609d00 ran other seeds, and only one at 1.5.

| Load | Sends | 2609d00 | Receives | 2609d00 | Uplinks busy: reachable, outbound-only |
|---|---|---|---|---|---|
| 1 | 1.009, 1.012 | 1.042, 1.076 | 1.005, 1.006 | 1.005, 1.006 | 48%, 36% |
| 1.5 | 1.013, **1.020** | 1.11, 1.12 | 1.006, 1.007 | 1.009, 1.016 | 71%, 54% |
| 1.75 | 1.015, **1.029** | | 1.006, 1.008 | | 83%, 63% |
| 2 | 1.027, **1.036** | 1.13, 1.15 | 1.008, **1.050** | 1.17, 1.30 | 94%, 69% |

At a load of 2 other seeds differ widely: their worst send was 1.02 to 1.06. Outbound-only uplinks should be 0.6 times as busy as reachable ones. That is met here, and **missed** in `fleet-1000`, with 0.03 to 0.2.

## True size

`mission` has 20 deliveries of 50 GB to 8 TB, at 100 Mbit/s to 1 Gbit/s, among 2,000 relays. Half are outbound-only, 60% of the reachable uplink is in use, and each hour 5% leave and 5% reboot.
A seed takes a core 1 to 6 minutes up to 1 TB, and about 50 for 8 TB. Its bytes are [coarse](true-size.md#coarse-bytes), which changes stretch by under 0.003 at 50 GB, but by up to 0.015 at 1 Gbit/s. The figures are of about commit 45751f0, from one run each.

| `batonlab seeded mission --seed 3001 --seeds 20`, modelled | Figure | Goal |
|---|---|---|
| 18 sends of up to 1 TB: median, worst | 1.005, **1.020** | 1.015: **missed** in three at 1 Gbit/s |
| 6 TB to 40 recipients; the send of 8 TB has not run to its end | **1.038** | 1.015: **missed** |
| Their 18 receives; those of 6 and 8 TB have not run to their end | 1.003, 1.007 | 1.01 |
| 250 GB at 1 Gbit/s in true bytes (`mission-fine --seed 3012 --seeds 2`): sends; receives | 1.007, 1.011; 1.004, 1.003 | 1.015; 1.01 |
| Copies beyond k and true losses, in the 18 | 0.3% of the lots | 2% |
| From the last byte of 6 TB to "safe" | 3 s | 3 minutes |
| 1 TB killed at 90% (`mission-killed --seed 3005`): until bytes move, and the rest over its need | send 4 s, **1.07**; receive 2 s, **1.022** | 10 s, 1.02: **missed** |
| Away for ten hours (`mission-away`) | send 4 s, **1.24**; receive 1 s, **1.03** | the same |
| A user's connections, and a sender's buffers, in true bytes at 1 Gbit/s | **517**; **291 MB** | 512; 256 MB: **missed** |

After 30 minutes away a sender must send its last stripe again, up to 17 GB. No real client has resumed 8 TB. Its scan and journal take 5 s (`go test ./internal/role/sender -run - -bench ResumeOf8TB -benchtime 1x`).

| On real processes, one run | Figure | Goal |
|---|---|---|
| Behind a router that drops connections beyond 32: `batonlab far --size 362MB --link 10Mbit --rtt 80ms --relays 110 --uplink 100Mbit --router 32 --timeout 10m` | send 1.15, receive 1.01 | 1.5 |
| `batonlab play soak --seed 3001` at commit da7122e, from minute 20 to 100: the median relay | 21 to 23 MB, and 120 descriptors; its log gains 9 kB an hour | bounded |
| The median record node | 30 to 43 MB and still rising, probably in its bounded cache; 200 descriptors | bounded: **not shown** |

## Among slow relays

In `jam`, 90 overlapping sends ask for half the uplink of 80 relays, of which 64 have 2 Mbit/s. Cells are the senders' median and worst stretch, and their median extra bytes.

| `batonlab seeded NAME --seed 3001 --seeds 3`, modelled, at about commit bed5727 | Now | 2609d00, seeds 2001 to 2003 | Sound relays that a send drops | Needless copies, of the lots | Probes and audits, of any uplink |
|---|---|---|---|---|---|
| `jam` | 1.24, 1.9; 12% | 2.65, 7.9; 63% | **1.8** | 0.4% | 2.2% |
| `jam-throttled`: a minute with a third of each uplink | 1.47, 5.5; 17% | 3.07, 8.6; 64% | **2.1** | 0.4% | 2.2% |
| `jam-fast`: timers 60 times too fast | 1.35, 2.7; 16% | 4.36, 11.8; 156% | **4.4** | **17%** | **13%** |
| Goal | with fast timers, 1.1 times the median | | 1 | 1% | 5% |

The median fast relay is 0.9 to 1.15 times as busy as the median slow one, and the goal is 0.7.

Two relays of five that withhold what they get stall a send for about 10 s at a time on one machine: `batonlab seeded send-two-hoarders` takes 20 s.

## Stretch at peak load

**On real processes senders of up to five minutes miss every goal**, short ones by far. Recipients met theirs in one run, and missed them in the others.
Figures in this section are of commit 2609d00 or just before it, unless they say otherwise.

`batonlab play machines --seed 1001` ran once on 100 virtual machines of 4 cores, with 80 relays, 129 sends and 168 receives. `play small --seed 1002` ran once on 10, with 60 relays, 54 sends and 93 receives.
Three regions are 80 to 250 ms apart, with BBR. Users have 2 to 200 Mbit/s, and the peak asks for 35% of the relays' uplink. 5% of the relays die, freeze or slow down, 2% reach only half of the others, and a record node dies.

Cells are the median and the 99th percentile (p99), which with under 100 transfers is the worst. "Unfinished" transfers had not ended after ten minutes. The seeds were not used for tuning.

| Time that the link needs | Goal at p99 | 100 machines | 10 machines | 10 machines, version 1 |
|---|---|---|---|---|
| Senders, 20 s | 1.25 | 1.25, **1.55** | 1.27, 1.60 | 1.60, 2.10 |
| Senders, 60 s or more | 1.15 | 1.10, **1.20** | 1.11, 1.32 | 1.26, 1.56 |
| Senders, 5 minutes | 1.03 | 1.04, **1.06** | 1.04, 1.28 | 1.15, 1.22 |
| Recipients, 20 s | 1.15 | 1.07, **1.17** | 1.07, 1.15 | 1.14, 1.42 |
| Recipients, 60 s or more | 1.05 | 1.03, **1.07** | 1.03, 1.07 | 1.06; 6 unfinished |
| Recipients, 5 minutes | 1.02 | 1.02, **1.04** | 1.02, 1.03 | 1.27; 3 unfinished |
| Extra bytes, senders from 60 s | 5% | 3.2%, **8.4%** | 3.8%, 9.4% | 12%, 21% |
| Extra bytes, recipients from 60 s | 5% | 1.5%, 4.1% | 1.6%, 4.7% | 2.4%, 121% |
| Most memory of a client; a relay, MB | 512; 256 | 418; 252 | 385; 222 | 369; 204 |

In its busiest 10 s the median machine of the 100 was 46% busy, and of the 10, 67%, mostly with passing packets.

[The journal](real-costs.md#on-real-processes) names those runs' commits. Commit 2609d00 itself ran twice, as `play small --seed 1001` on one machine.

| Median, p99 | 32 cores, up to 67% busy | 24 cores, up to 81% busy | Modelled, the same seed |
|---|---|---|---|
| Senders, 20 s | 1.27, **1.88** | 1.26, **2.07** | 1.24, 1.32 |
| Senders, 60 s or more | 1.10, **1.18** | 1.12, **1.34** | 1.07, 1.11 |
| Senders, 5 minutes | 1.04, **1.09** | 1.04, **1.05** | 1.04, 1.05 |
| Recipients, 20 s | 1.06, 1.13 | 1.07, **1.18** | 1.05, 1.21 |
| Recipients, 60 s or more | 1.02, 1.03 | 1.02, **1.053** | 1.01, 1.07 |
| Recipients, 5 minutes | 1.011, 1.015 | 1.015, **1.035** | 1.01, 1.01 |
| Extra bytes from 60 s, own parity included: senders; recipients | 2.6%, **8.0%**; 0.7%, 1.8% | 2.1%, **8.3%**; 0.8%, 1.6% | |

The same workload ran on machines of 8 cores, about 84% busy, to compare the engines. The figures are the worst send, the worst from five minutes, and the worst receive from five minutes.
Commit 1a56619 gave 7.1, 1.07 and 1.03, and commit 2609d00 gave 10.9, 1.72 and 1.13.

Only version 1 has run [on 1,000 machines](scale.md), where all 300 deliveries arrived.
For later code there is only a prediction, `batonlab seeded fleet-1000 --seed 3001` and `--seed 3002` at about commit 6ec1dfb, which **misses** the goals. The worse seed counts. Cells are p99 at 20 s, at 1 to 5 minutes, and beyond.

| | Senders | Recipients |
|---|---|---|
| Now | 2.07, 1.28, 1.12 | 1.59, 1.18, 1.04 |
| Commit 2609d00, seeds 1 and 2 | 2.3, 1.48, 1.17 | 1.99, 1.60, 1.23 |
| Goal | 2.3, 1.19, 1.08 | 2.0, 1.05, 1.02 |

Single runs vary: with a build between 1f7a78e and that commit, the senders of seed 3001 had 2.44, 1.36 and 1.12.

### The full size, modelled

`batonlab seeded full --seed 1001` and `--seed 1002` have 200 relays, 309 sends and 348 receives, on links of up to 1 Gbit/s. All ended, and no promise was broken.
Cells are again the median and p99. The model has been [kinder](engine-seeded-host.md#against-real-processes) than real processes, most of all to short sends.

| Time that the link needs | Goal at p99 | Seed 1001 | Seed 1002 |
|---|---|---|---|
| Senders, 20 to 60 s | 1.25 | 1.17, **1.53** | 1.17, **1.51** |
| Senders, 60 s or more | 1.15 | 1.04, 1.10 | 1.04, 1.11 |
| Senders, 5 minutes | 1.03 | 1.04, **1.08** | 1.03, **1.05** |
| Recipients, 20 to 60 s | 1.15 | 1.04, 1.11 | 1.04, 1.11 |
| Recipients, 60 s or more | 1.05 | 1.01, 1.02 | 1.01, 1.02 |
| Recipients, 5 minutes | 1.02 | 1.01, 1.02 | 1.01, 1.02 |
| Extra bytes, senders from 60 s | 5% | 1.8%, **6.5%** | 1.7%, **7.0%** |
| Extra bytes, recipients from 60 s | 5% | 0.5%, 1.2% | 0.5%, 1.3% |
| The relays' uplink in its busiest second | | 53% | 62% |

The worst are 20 s sends at 1 Gbit/s while the relays are busy: 1.77 and 1.66.

### Harder cases

These vary the workload `small`. "Modelled" figures are from `batonlab seeded`, from seed 1001 on; real ones are single runs on 10 machines.

| Case | Figure | Goal |
|---|---|---|
| `small` itself (modelled, seeds 3001 to 3003, at about commit bed5727) | the worst send takes 15 s more than 1.02 times its need | 10 s: **missed** |
| `small-cut`: a third of the relays cut off for 40 s | recipients' p99 from 60 s: 1.39 real, with the earlier engine and counting those with no copy in reach; 1.04 modelled | 1.15: **missed** |
| `small-overload`: three times what the relays can carry (modelled, seeds 3001 to 3003, at about commit 5c61004) | while more is asked, the uplink's useful work is 0.49 of its bound | 0.85: **missed** |
| | the least share of its fair rate that a transfer gets is 0.14 | a third: **missed** |
| | senders' extra bytes at p99 are 19 to 21% | 15%: **missed** |
| `small-homes`: as many relays again, all outbound-only (modelled, 6 seeds) | p99 stretch is within 0.03 of `small`; in real runs only the median is | 0.03: met |
| | 42% is stored on those relays | 40%: met |
| | 8.7% of what recipients fetch passes through middle relays; 7.4% and 16% in two real runs | 5%: **missed** |

Over a whole overloaded run 27 to 38% is useful, where the relays' disks and downlinks [allow 57 to 78%](overload.md#the-bound).
In two real runs of a copy with 20 relays every transfer ended, with 26 and 28% useful, least shares of 0.07 and 0.11, and at most 12% extra.
A real run with 60 relays of 1 to 10 Mbit/s, ten times faster timers and full cores jammed.

## One user on a long or slow link

```sh
batonlab far --size 2GB --link 200Mbit --rtt 200ms --loss 2 --congestion cubic
batonlab far --size 10MB --link 1Mbit --rtt 40ms --queue 800ms
```

The figures are of commit 2609d00. They are the share of the link that the package got over the command's whole time, with 12 relays on an idle 8-core machine. A range is of three runs. All goals are met.

| | Send | Version 1 | Goal | Receive | Version 1 | Goal |
|---|---|---|---|---|---|---|
| 200 Mbit/s, 200 ms, 2% loss, BBR | 91-93% | 83% | 87% | 95-96% | 95% | 95% |
| The same with CUBIC | 90% | 68% | 87% | 96% | 90% | 95% |
| 1 Mbit/s, 800 ms of queue | 94% | 83% | 90% | 93% | 39% | 90% |
| 1 MB at 200 ms, in round trips | 9.7-9.8 | 14.2 | 10 | 9.0-9.4 | 11.7-12.2 | 10 |

With relays building the parity, `batonlab bench --size 3GB --limit 200Mbit --relays 32` sends with a stretch of 1.013 and uploads 1.010 times the package, in one run on a busy machine.
The goal is 1.04, and version 1 took 1.10.

Ordinary links cost far more CPU for each byte than fast ones, [mostly in wake-ups](wake-ups.md). These are CPU-seconds a GB of sender, recipient and relay, in two runs beside commit da7122e on 8 virtual cores.
The floor is only the essential work on such a link, and the goal of twice that is **missed**.

| `batonlab far --rtt 80ms --uplink 300Mbit` with | Commit ce9a596 | da7122e | Floor |
|---|---|---|---|
| `--link 50Mbit --size 1GB --relays 6 --dir A_DISK` | 12-16, 22, 11-12 | 14, 25-26, 13 | 3.2, 4.2, 2.9 |
| `--link 500Mbit --size 1500MB --relays 32` (a build just before) | 7, 8-9, 9 | 6-7, 9, 9-10 | 2.8, 2.7, 2.4 |

| What others pay | Figure | Goal |
|---|---|---|
| What holders send for each byte kept, in those runs | **1.20 to 1.25**; 1.03 on the lossy link with CUBIC | 1.05 |
| Mbit/s of one CUBIC connection beside a send; a receive (`batonlab far --size 250MB --link 20Mbit --rtt 40ms --beside`) | **0.2 to 0.3; 0.1 to 0.2** | 2 |

In the model, a transfer whose route grows by 10 ms keeps 93 to 99% of its link (`go test ./internal/engine/sched -run - -bench Lasting -benchtime 3x`).

## With no limit on the link

```sh
batonlab bench --size 2GiB --relays 6
```

In three runs in turns on 32 cores, this sends in 2.37 s (2.29-2.40) and receives in 1.19 s (1.16-1.23). Commit 2609d00 takes 2.53 s (2.29-2.63) and 1.04 s (1.04-1.17), for the same CPU.
The sender peaks at 315 MB and the recipient at 134, against 344 and 209.

The rest of this section is of commit 2609d00. The figures are medians and ranges of runs in turns, eight of each baton and four of the others, on an idle 32-core EPYC virtual machine with one disk. The disk bounds every send, and grew slower from round to round. The peer is rclone's crypt over SeaweedFS, with three synced copies on six servers. It uses no TLS, signs nothing and stores no parity.

| One file of 2 GiB | Send, s | Receive, s | CPU of all processes, s |
|---|---|---|---|
| baton | 2.92 (2.43-3.49) | 1.14 (1.00-1.32) | 32 (31-35) |
| Version 1 | 2.93 (2.29-3.50) | 1.51 (1.37-1.62) | 35 (32-37) |
| The peer | 5.80 (5.77-6.04) | 1.28 (1.26-1.38) | 74 (72-74) |
| Only writing and syncing as many bytes | 2.20 (2.06-2.39) | 0.63 (0.62-0.67) | |
| baton, through the page | 2.91 (2.48-3.10) | 1.18 (1.04-1.33) | |
| baton, with `watch --once` | | 1.26 (1.13-1.36) | |

The receive follows at once, so the relays serve most of it from memory, as the peer's servers do. From their disks it takes about 1.4 s. 1 MiB is sent in 80 ms (74-99) and received in 63 ms (49-262); through the page in 76 and 75 ms, and with `watch` in 94 ms.

| Goal | Figure | |
|---|---|---|
| Half the peer's time | 0.57 (0.48-0.65) | **missed** |
| A receive quicker than the peer's | 0.89, though two runs of eight were not | met |
| A third of the peer's CPU | 0.44 | **missed** |
| CPU-seconds a GB: 2.0 sending, 1.2 receiving, 1.0 in a relay | 3.2, 2.0, 1.5 | **missed** |
| 90% of 10 Gbit/s at 80 ms on four cores, in the median second (`batonlab far --link 10Gbit --rtt 80ms --relays 32 --copies 1 --cores 4 --source SPARSE_FILE_ON_A_DISK`) | sending 91% in one run of 67 s, and 89-91% in three of 15 s; receiving 97% in one of 30 s, and 94-97% in three of 13 s; at most 449 MB | met, narrowly for sending; no receive ran for a whole minute |
| 2 GiB in 170,000 files (`--files 170000`, three runs) within 10% of `cp -r`, which takes 7.9 s (7.3-9.6) | send 4.5 s (4.4-4.8), receive 4.1 s (3.8-4.7); version 1 takes 4.5 (4.0-4.5) and 4.8 (4.5-5.3) | met |
| The same in a million files, where it takes 41 to 50 s | send 15 s (14-16), receive 21 s (19-22); version 1 takes 14.5 and 19 in one run | met by an earlier build, and not timed since |

## A second version

```sh
go test ./internal/e2e/versions -run - -bench SecondVersion -benchtime 1x -disk DIR   # for 10 GB: -bench SecondVersion/file/send -file 10000000000
```

These have one copy among 8 relays over loopback, and read from an SSD. The times are medians of three runs on a very busy machine; 10 GB ran once. Earlier releases upload everything.

| Change | Uploaded | Beyond the changed bytes; the goal is 1% | The send; `cat` of the source | Update; its download |
|---|---|---|---|---|
| 3 of 3,000 frames change, one is cut and one inserted: 900 MB | 2.08 MB | 0.10% | 1.0 s; 1.3 s | 1.3 s; 1.6 MB |
| The same, 300 MB | 1.25 MB | 0.28% | 0.9 s; 0.7 s | 0.8 s; 0.8 MB |
| The same, 48 MB | 0.76 MB | **1.45%: missed**, as by any under 75 MB | 0.5 s; 0.4 s | 0.6 s; 0.4 MB |
| 1 MB in a file of 1 GB | 3.45 MB | 0.24% | 0.9 s; 0.3 s | 1.3 s; 2.2 MB |
| 1 MB in a file of 10 GB | 3.28 MB | 0.02% | 6.9 s; 5.3 s | not run |

The source is read once. A recipient with no earlier copy fetches 0.2 to 1.1% more than the files.

## Sending from a spinning disk

These sends have one copy, and read ext4 on a modelled disk. The figures are shares of the link or of `cat`, whichever is slower, and the goal is 0.9. [The journal](reading-the-source.md) has the method.

| Disk | 6 GiB, one run: one file; frames | 2 GiB, worst of three |
|---|---|---|
| 180 MB/s, with no limit on the link | 0.98; 0.98 | 0.87; 0.86: **missed** |
| 130 MB/s with no queue, at 940 Mbit/s | not run; 0.95 | 0.91; 0.87: **missed** |

## A relay on a spinning disk

```sh
batonlab far --size 4GB --link 1Gbit --rtt 100ms --relays 1 --copies 1 --relay-disk desktop --busy
```

The disk is modelled under real ext4, and the relay also takes a handoff at a fifth of its link. The floor is the lesser of the link and the 101 MB/s that fio reads with a seek for each 4 MiB.
Each figure is one run; the first three rows are of commit ce9a596. The others are from a [harness outside this repository](spinning-disks.md), which leaves out the start, loss and slow start.

| Case | Figure | Goal |
|---|---|---|
| That command, as a share of the floor | **0.73** | 0.8 |
| Eight small packages at once (`--senders 8 --size 500MB`) | **0.40** | 0.8 |
| What the recipient loses to the scrub of 4 TB and to audits (`--time-scale 1000`) | **6%** | 5% |
| Serving 1 and 40 recipients at 300 Mbit/s | 1.00, 0.96 | 0.9 |
| Serving 1, 8 and 40 at 1 Gbit/s, in at most 194 MB | 0.84, 0.86, 0.82 | 0.8 |
| A start with the 16,000 lots of 4 TB | it vouches for each delivery asked about from 5.3 s on, and no lot is copied | 15 s |

## A recipient's disk and memory

Three runs on an idle machine. The disk is a model of a USB drive (130 MB/s, 5,400 rpm) under ext4, and the floor is the lesser of link and disk.

| At 1 Gbit/s | Measured | Goal |
|---|---|---|
| 2 GiB of frames onto that disk, as a share of the floor | 0.79 to 0.82; 4 GiB in one file got 0.90 in one run | 0.9: **missed** for short packages |
| One file of 2 GiB from such a disk; onto one (`batonlab far --size 2GiB --link 1Gbit --rtt 80ms --relays 6 --copies 1 --source-disk usb --download-disk usb`, one run) | 0.76; 0.80 | 0.9: **missed** |
| Memory at 80 ms (`batonlab far --size 1500MB --link 1Gbit --rtt 80ms --relays 32 --uplink 300Mbit`) | 231 to 247 MB; 295 in one run at 270 ms | 256 MB: **missed** on the longest paths |
| CPU-seconds a GB in those runs | 6.2 to 6.7 | 4.4: **missed** |
| Memory to update two million files to a second version (one run, on loopback) | 670 MB | 512 MB: **missed** |

`go test ./internal/engine/download -run '^$' -bench Haul` models [what the order of a download costs](receive-order.md).

## A large network

These are single runs on one 32-core machine over loopback, most of them beside other work, so they include no link's delay.

| What | Figure | Command |
|---|---|---|
| An idle relay among 500, with 40 live deliveries | 0.11% of a core, and at most 0.17%; the goal is 0.5% | `batonlab bench --relays 500 --deliveries 40 --size 20MB --rest 1m --dir /dev/shm`; the figure is from its forerunner |
| Each of 12 relays, with 100 waiting deliveries of 1 kB | 2.1 GB a day, in and out, which **misses** the goal of 0.3 | `batonlab bench --relays 12 --deliveries 100 --size 1kB --rest 10m` |
| A record node with 2,000 relays and 300 deliveries | 10% of a core, 278 MB of memory, 51 MB of disk | `batonlab books --dir /dev/shm --rest 30s` |
| The same with 18,000 and 3,000, the most that the limit on open files allowed | 87% of a core, 1.9 GB, 353 MB | the same, with `--relays 18000 --deliveries 3000` |
| 2,000 volunteers join with one invite | 27 s (26 to 35 in three runs) | `go test ./internal/e2e/volunteer -run - -bench TwoThousandJoin -benchtime 1x` |
| A million finished deliveries on record | 11.6 GB; a start takes 2.8 s. `status`, `inbox` and a receipt take up to 1.4 times as long, but `inbox` 955 ms for a user with 20,000 | `go test ./internal/role/recordnode -run - -bench TenYears -timeout 0 -deliveries 1000000` |
| A record node restored from that; a new one added | 506 s in 765 MB; 926 s on a busy machine, which **misses** the goal of ten minutes | the same |
| `sent` with 1,024 live deliveries, behind 2 Mbit/s and 250 ms | 302 s for 76 MB | `go test ./internal/e2e/limits -run Limits -v -timeout 0 -full` |
| A sender's proof for 40 recipients | 282 kB | `go test ./internal/role/recordnode -v -run EightTerabytes` |
| A recipient's proof, also among 1,000 | 9.1 kB | `go test ./internal/role/recordnode -v -run AmongAThousand` |
| What repair adds to a ping on a 20 Mbit/s link: median, p99, worst | 3, 29, 75 ms with BBR; 3, 52, 216 with CUBIC. The slowest **miss** the goal of 50 | `batonlab far --sites --relays 7 --uplink 20Mbit --link 50Mbit --queue 1s --size 200MB --kill 2 --send-only` |

The relays that `books` plays hold no data, so it has no audits or repair. A sender's proof grows by up to 7.6 kB a recipient, and crosses the link once or twice.

## Durability, simulated

These are from [`batonlab sim`](../docs/development.md#two-simulators), with 2,000 relays and one seed unless said. At the **peak load**, 300 deliveries of 50 GB to 8 TB are live (1.5 PB with copies and parity), and 5% of the relays leave for good each hour.
A delivery is lost when 7 lots of one stripe have no honest copy; "worst" is the most that any stripe had.

| Scenario | Command after `batonlab sim` | Lost | Worst | Also |
|---|---|---|---|---|
| The peak load | `--coarse 8 --tick 2m --for 60h --outages=false` | 0 | 1 | Repair takes 172 of 850 Gbit/s. A whole week also loses nothing. |
| That load for a week, with half the relays outbound-only | `--outbound 0.5 --coarse 32 --tick 2m --outages=false --seed 3001` | 0 | 2 | Reachable uplinks carry 61% of the repair. The goal of half as much as in 2609d00 (about 68%) is **missed**, and [out of reach](load-held.md#a-weeks-repair). |
| More than admission takes | the same, with `--largest 0 --deliveries 380` | 0 | 2 | 87% of the usable capacity is promised. |
| 1% of the volunteers collude against 6 TB for a week; 40 seeds | `collusion --seed 201` | 0 | 4 | The worst of 100 seeds of commit 2609d00 was 5. |
| Those and 3 hostile users attack the peak load for a week; 2 seeds | `blockade` | 0 | 5 | Honest senders get 98 to 100% as much admitted. With lots 32 times too large, one delivery was lost. |
| 30%; 50% of the relays away for ten hours | `absence --away 0.3 --coarse 16 --tick 2m --keepers 2` | 0 | 2 | 19; 29 of 140,000 lots lost their last copy while waiting for repair. The goal of none is **missed**. |
| A third of the relays have monthly limits or hours | `--stand-in --outages=false --limited 0.33 --coarse 32` | 0 | 1 | No relay used over 85% of its limit. |

With 40 recipients and a day's hold, the deliveries that are admitted need 0.85 of all uplink, against a goal of 0.7 to 1. That is a model of admission alone, among 2,000 relays: `go test ./internal/core/admission -bench AdmittedLoad`.

These runs last a month, with more offered than admission takes. Their lots are 8 to 32 times too large. The [journal](months.md) has the commands, commits and ranges.

| Churn an hour | Lost | Worst | Admitted | Goal | With the admission of 3108eda |
|---|---|---|---|---|---|
| 10%, 15% and 25%, from an empty start | 0 | 3 | 77%, 76% and 76% of what a third of the uplink can repair | 70% | Offered the peak load, it loses deliveries after 18 hours at 15%, and 6 at 25%. |
| 5% | 0 | 2 | 85.8% of the usable capacity without the largest volunteer | 85% | |
| That month, and then 10% for a week | 0 | 4 | | No loss | |
| 5%, heavy-tailed, and 70% return; 2 seeds | 0 | 1 | 1.93 PB, with 1.86% repaired an hour | 1.3 times as much; 2% | 1.44 PB, with 1.5% |

Doubled churn is the closest call. A second seed lost nothing, but reached 6. A day of it on a full network reaches 6 with lots 16 times too large, and 1 with lots 4 times too large.
Promising 92% of the capacity, not 90%, costs about one lot of that margin.

No run can show one loss in a million, so `batonlab sim odds --size 6TB` works the chance out, for holders that leave independently.

| 6 TB in 3 copies | Chance of a loss |
|---|---|
| A week of 5% churn an hour, each copy mended within an hour | 3.6e-10; the goal is under 1e-6 |
| 10% of the relays vanish at once | 4.0e-10 |
| 20% | 5.7e-4 |
| 30% | 0.63 |

## Reruns at commit 7fa8ceb

Each change of that day was measured on its own build. These are of all of them together, on seeds that nothing was tuned to, but for the jams', which are the seeds of the earlier page.

| `batonlab seeded` | Before, at da7122e | At 7fa8ceb |
|---|---|---|
| `long --seed 4001 --seeds 13`: 104 sends, median and worst | 1.010, 1.017 (seeds from 2001) | 1.009, 1.018 |
| Their extra bytes | 0.6%, 1.2% | 0.6%, 1.4% |
| 351 receives | 1.005, 1.007 | 1.005, 1.007 |
| `long --load 2 --seed 4001 --seeds 4`: sends; receives | 1.10, 1.18; 1.10, 1.17 (`long-double`, seeds from 2001) | 1.038, 1.079; 1.018, 1.058 |
| `fleet-1000 --seed 4001 --seeds 2`: p99 at 20 s, 1 to 5 minutes and beyond, of sends; receives | 3.46, 1.52, 1.18; 1.36, 1.14, 1.02 (other seeds) | 2.15, 1.36, 1.11; 1.37, 1.13, 1.025 |
| `jam --seed 2001 --seeds 3`: median, worst; drops a send | 1.24, 3.4; 2.8 | 1.23, 1.76; 1.8 |
| `jam-throttled` | 1.59, 5.4; 4.5 | 1.44, 3.5; 2.0 |
| `jam-fast` | 1.34, 3.4; 8.3 (two seeds) | 1.39, 2.3; 3.1 |
| `small --seed 4001 --seeds 3`: the worst send of 20 s | 1.37 (seeds from 3001) | 1.38 |
| `random --seed 40001 --seeds 10000` | one failed, by the model's fault | none failed |

Four seeds of `long` had shown a worst send of 1.013, and we nearly called the goal met. Thirteen show that the tail at the usual load has not moved.
At twice the load these four seeds are worse than the two of commit 6ec1dfb (1.027, 1.036; 1.008, 1.050). Whether the seeds or the later commits did that is not known.
The jams' worst sends fell by a third to a half, and the median with fast timers is a little worse.

`batonlab bench --size 2GiB --relays 6`, three runs in turns on 32 cores:

| | 2609d00 | 7fa8ceb |
|---|---|---|
| Send, s | 11.0, 3.07, 4.23 | 10.7, 4.17, 3.54 |
| Receive, s | 2.36, 1.63, 2.01 | 1.66, 1.64, 1.58 |
| CPU of all relays, s | 37, 27, 34 | 30, 31, 29 |

The warm-up runs received in 1.53 and 1.54 s. The disk decides too much here to call either build quicker.
