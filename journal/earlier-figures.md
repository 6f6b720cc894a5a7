# Earlier figures

[Performance](../docs/performance.md) has one current figure for each goal. This page keeps the runs that it used to list besides: those of earlier commits, those for earlier goals, and further variations of the same workloads.
The text is as it stood there. "Now" means the code at the time of the run, and "version 1" is commit 3108eda.

## The main job with transfers of five minutes

"Now" is commit 8591c22, in which a receive always read its files back. Cells are the median and the worst stretch.

```sh
batonlab play long-short --seed 2001 --baton PROGRAM
```

This is the same job with transfers of five minutes. Each commit's own lab ran it, in turns, on a 32-core EPYC virtual machine that ran nothing else. Every transfer ended, and no promise was broken.

| In the order run | 8 sends | Their extra bytes | 27 receives | Their extra bytes | CPU-seconds lost to the host's other guests |
|---|---|---|---|---|---|
| da7122e | 1.128, 1.151 | 1.5%, 2.5% | 1.025, 1.047 | 0.5%, 0.5% | 3,640 |
| Now | 1.048, 1.055 | 1.7%, 2.8% | 1.015, 1.025 | 0.5%, 0.5% | 2,269 |
| da7122e | 1.099, 1.114 | 1.4%, 2.6% | 1.021, 1.031 | 0.5%, 0.6% | 3,297 |
| Now | 1.031, 1.039 | 1.5%, 2.9% | 1.012, 1.017 | 0.5%, 0.7% | 851 |
| da7122e | 1.027, 1.039 | 1.4%, 2.1% | 1.008, 1.012 | 0.5%, 0.7% | 411 |

A third run of the present code was stopped unfinished, when the hour on that machine ended. The stretch follows the last column, so **these runs show no gain**. Between the two quietest, the median send and receive each take 0.4% longer now.
A client peaked at 364 MB and a relay at 218, against 373 and 214.

Short receives are slower in every run. The six of 20 to 60 s at 200 Mbit/s take 1.047 to 1.050 in the median, against 1.016 to 1.024. Reading the files back is the likely cause. They are in memory here, so a disk adds more.

## Nearly full uplinks on real processes

`batonlab play busy-small --seed 7501` has 40 relays with a sixtieth of the true links, and no punch works. Their reachable uplinks were up to 99% busy. It ran once, on a machine that other work kept busy, and no promise was broken.

| Median, worst | Real | Predicted |
|---|---|---|
| A crowd of four, at 20 Mbit/s | 1.077, 1.096 | 1.072, 1.083 |
| Six receives of five minutes | 1.012, 1.022 | 1.008, 1.011 |
| Seven sends | 1.117, 1.153 | 1.101, 1.142 |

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
For later code there is only a prediction, `batonlab seeded fleet-1000 --seeds 2`, which **misses** every goal. Cells are p99 at 20 s, at 1 to 5 minutes, and beyond. The slowest short sends have become **slower**.

| | Senders | Recipients |
|---|---|---|
| Now | 3.46, 1.52, 1.18 | 1.36, 1.14, 1.02 |
| Commit 2609d00 | 2.3, 1.48, 1.17 | 1.99, 1.60, 1.23 |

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
| `small-cut`: a third of the relays cut off for 40 s | recipients' p99 from 60 s: 1.39 real, with the earlier engine and counting those with no copy in reach; 1.04 modelled | 1.15: **missed** |
| `small-overload`: three times what the relays can carry (modelled, 4 seeds) | 43 to 56% of the uplink does useful work while more is asked | 90%: **missed** |
| | the least share of its fair rate that a transfer gets is 0.17 to 0.26 | 0.5: **missed** |
| | extra bytes at p99 are 7 to 13% | 15%: met |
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

A receive of over a minute also uses [long windows](wake-ups.md#long-windows). In a trial build that used them throughout, a recipient at 50 Mbit/s took a third less, and the relays 15% less.

In the model, a transfer whose route grows by 10 ms keeps 93 to 99% of its link (`go test ./internal/engine/sched -run - -bench Lasting -benchtime 3x`).

These are short transfers at 1 Gbit/s, in turns on a quiet 32-core machine: `batonlab far --size 1300MB --link 1Gbit --rtt 80ms --relays 32 --uplink 300Mbit`. The link needs 10.8 s, and ranges are of three runs.

| | Send, s | Its memory, MB | Receive, s | Its memory, MB | Its CPU-seconds |
|---|---|---|---|---|---|
| Commit c40bac7 | 15.9 to 16.5 | 322 to 344 | 13.0 to 13.6 | 169 to 189 | 8.3 to 9.0 |
| b613c1b | 15.8 to 17.0 | 323 to 337 | 14.5 to 14.8 | 189 to 205 | 10.7 to 11.8 |

## With no limit on the link

```sh
batonlab bench --size 2GiB --relays 6
```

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
| The same in a million files, where it takes 41 to 50 s | send 15.2 and 17.0 s, against 16.2, 17.9 and 18.5 for b613c1b, in turns on a quiet 32-core machine. Receive 30, 34 and 37 s, against 30, 33 and 35, in turns while the next section's cases kept the machine busy. These are the commands on a `baton dev` network | met, but the send takes **more CPU**: 68 and 76 s, against 56 to 63 |

## On users' disks

These ran once on a busy machine, with a modelled USB disk that has no queue. 10,000 files of 100 kB took 1.49 through `watch`, and 0.99 to check; 17,000 of 30 kB took 1.47 and 2.22. One file onto a share took 1.82 through the Go package.
With the usual disk, 15,000 files of 7 kB took 34 s onto a share, since each needs a sync. All of these **miss** their floors.

These ran once on a busy machine, with 1.2 GB of local frames. A receive took 1.00 through each of the command, `watch`, the page's calls and the Go package. It also took 1.00 onto a modelled USB disk.

The figures below are each from one run on a busy machine, with 512 MB of memory. Sends had 1.6 GB, and the others 1 GB.

| | Stretch | Floor |
|---|---|---|
| A disk four times as fast as the link: receive locally, either shape; frames onto a share; one file onto a share | 1.00; 1.00; 1.32 | 1.00; 1.00; 1.25 |
| Send frames from a share on that disk | 1.00 | 1.00 |
| `send --mhl` of one local file | 1.00 | 1.00 |
| Resume a send from 90% on a share: after a kill; after a remount | 0.67; 0.75 | 0.73 |
| `check`, with or without `--mhl`; `verify --files` | 0.70; 1.36 | 0.67; 1.33 |
| Send 170,000 files of 9 kB: local; from a share | 43 s; 85 s: **missed** on the share | 41 s; 66 s, from the times of `ls`, `stat` and `cat` |
| Receive 170,000 files of 6 kB, local | 38 s: **missed** | 21 s |

## Sending from a spinning disk

These sends have one copy, and read ext4 on a modelled disk. The figures are shares of the link or of `cat`, whichever is slower, and the goal is 0.9. [The journal](reading-the-source.md) has the method.

| Disk | 6 GiB, one run: one file; frames | 2 GiB, worst of three |
|---|---|---|
| 180 MB/s, with no limit on the link | 0.98; 0.98 | 0.87; 0.86: **missed** |
| 130 MB/s with no queue, at 940 Mbit/s | not run; 0.95 | 0.91; 0.87: **missed** |

## A relay on a spinning disk

The disk is modelled under real ext4, and the floor is the lesser of the link and what fio reads from it with a seek for each 4 MiB. The relay also takes a handoff at a fifth of its link.
Each figure is one run on a busy machine. The [journal](spinning-disks.md) has the method, whose harness is not in this repository.

| Case | Figure | Goal |
|---|---|---|
| Serving 1 and 40 recipients at 300 Mbit/s, as a share of the floor | 1.00, 0.96 | 0.9 |
| Serving 1, 8 and 40 at 1 Gbit/s, in at most 194 MB | **0.57**, 0.86, 0.82 | 0.8 |
| A start with the 16,000 lots of 4 TB | it vouches for each delivery asked about from 5.3 s on, and no lot is copied | 15 s |

## A recipient's disk and memory

Three runs on an idle machine. The disk is a model of a USB drive (130 MB/s, 5,400 rpm) under ext4, and the floor is the lesser of link and disk.

| At 1 Gbit/s | Measured | Goal |
|---|---|---|
| 2 GiB of frames onto that disk, as a share of the floor | 0.79 to 0.82; 4 GiB in one file got 0.90 in one run | 0.9: **missed** for short packages |
| Memory at 80 ms (`batonlab far --size 1500MB --link 1Gbit --rtt 80ms --relays 32 --uplink 300Mbit`) | 231 to 247 MB; 295 in one run at 270 ms | 256 MB: **missed** on the longest paths |
| CPU-seconds a GB in those runs | 6.2 to 6.7 | 4.4: **missed** |

`go test ./internal/engine/download -run '^$' -bench Haul` models [what the order of a download costs](receive-order.md).

## Durability, simulated

The terms are those of [the current figures](figures-up-to-f6dab36.md#durability-simulated).

| Scenario | Command after `batonlab sim` | Lost | Worst | Also |
|---|---|---|---|---|
| Churn doubles for a day, among 200 relays; 5 seeds | FULL `--seed 4001`, and on to 4005 | 0 | 2 | Up to 193 lots lose their last copy, and are rebuilt. |
| The same with true lots | FULL `--coarse 1 --tick 20s --seed 4006` | 0 | 1 | Seed 3006 also had 0 and 1 †. |
| The same among 2,000 relays | FULL `--relays 2000 --largest 0.1 --deliveries 380 --coarse 16 --tick 2m --seed 4007` | 0 | 3 | |
| The same among 200, half of them outbound-only; seeds 7001 to 7003 and 88101 to 88105 | FULL `--outbound 0.5 --seed 7001` | 0 | 4 | Seed 7003 only just meets the goal of 4, and its repair was far behind when the day ended. The others had a worst of 1 or 2, and seed 88106 with true lots had 1. Seeds 4005 and 3003, on which the admission rule was chosen, lost none and had a worst of 1. |
| The same among 2,000, half of them outbound-only | FULL `--outbound 0.5 --relays 2000 --largest 0.1 --deliveries 380 --coarse 16 --tick 2m --seed 7007` | 0 | 2 | |
| The same among 200, three quarters outbound-only; seeds 6011 and 6012 | FULL `--outbound 0.75 --seed 6011` | 0 | 3; 4 | Only 63 and 78 TB are admitted, about half of the peak load for so many relays. A trial build of the same rule ran these. |
| Churn triples for six hours; seeds 4001, 4002 and 3001 | FULL `--surge 3 --surge-for 6h --for 16h --seed 3001` | 0 | 3 | With `--outbound 0.5`, seed 3001 lost none and had a worst of 2. |
| More than admission takes, at 5% † | `--history 30d --deliveries 380 --coarse 16 --tick 2m --for 60h --outages=false --seed 3011` | 0 | 1 | 1.6 PB are promised, 1.07 times the peak load. |
| The same for a day, with half of the relays outbound-only | the same, with `--for 24h --outbound 0.5` | 0 | 1 | 1.44 PB are promised at first, and 1.52 in the second half: 0.96 and 1.01 times the peak load. |
| 1% of the volunteers and 3 hostile users attack the peak load for a week † | `blockade --seed 2001`, its attacked run | 0 | 5 | No honest sender waits over 71 minutes. Among 400 relays, today's rules had 0 and 3. |
| 30%; 50% † of the relays away for ten hours | `absence --away 0.3 --coarse 16 --tick 2m --seed 3010` | 0 | 1 | 11; 13 lots lost their last copy after waiting an hour for repair. The goal of none is **missed**. |

FULL stands for `--history 30d --doubles-at 2h --for 26h --outages=false --relays 200 --deliveries 38 --largest 0 --coarse 4 --tick 1m`, a network as full as admission allows. A later flag overrides an earlier one.
The runs marked † are from just before the last two changes in [the journal](doubled-churn.md#the-last-two-changes).

The remaining runs had one working keeper, and the repair rules of commit b613c1b or earlier.

| Scenario | Command after `batonlab sim` | Lost | Worst | Also |
|---|---|---|---|---|
| The peak load | `--coarse 8 --tick 2m --for 60h --outages=false --keepers 1` | 0 | 1 | Repair takes 172 of 850 Gbit/s. A whole week also loses nothing. |
| More than admission takes | the same, with `--largest 0 --deliveries 380` | 0 | 2 | 87% of the usable capacity is promised. |
| 1% of the volunteers collude against 6 TB for a week; 40 seeds | `collusion --seed 201 --keepers 1` | 0 | 4 | The worst of 100 seeds of commit 2609d00 was 5. Today's placement [gives colluders no more copies](slow-holders.md#what-colluders-gain). |
| A third of the relays have monthly limits or hours | `--keepers 1 --stand-in --outages=false --limited 0.33 --coarse 32` | 0 | 1 | No relay used over 85% of its limit. |

With 40 recipients and a day's hold, the deliveries that are admitted need 0.85 of all uplink, against a goal of 0.7 to 1. That is a model of admission alone, among 2,000 relays: `go test ./internal/core/admission -bench AdmittedLoad`.

These runs last a month, with more offered than admission takes. Their lots are 8 to 32 times too large. The [journal](months.md) has the commands, commits and ranges.

| Churn an hour | Lost | Worst | Admitted | Goal | With the admission of 3108eda |
|---|---|---|---|---|---|
| 10%, 15% and 25%, from an empty start | 0 | 3 | 77%, 76% and 76% of what a third of the uplink can repair | 70% | Offered the peak load, it loses deliveries after 18 hours at 15%, and 6 at 25%. |
| 5% | 0 | 2 | 85.8% of the usable capacity without the largest volunteer | 85% | |
| That month, and then 10% for a week | 0 | 4 | | No loss | |
| 5%, heavy-tailed, and 70% return; 2 seeds | 0 | 1 | 1.93 PB, with 1.86% repaired an hour | 1.3 times as much; 2% | 1.44 PB, with 1.5% |

Promising 92% of the capacity, not 90%, cost about one lot of the margin in those runs.

## Through gateways

A user behind Debian's stock Squid reaches two gateways over a link of 1 Gbit/s, with no added delay.
These are whole commands with 6 GB and eight relays, in three runs of commit 7446f94e on a 32-core virtual machine that ran nothing else. The goal is 90% of the link, of which packets' headers take 4.4%.

| | First run | Second | Third |
|---|---|---|---|
| `send`, as a part of the link | 89.5%: **missed** | 91.5% | 92.8% |
| `receive` | 90.6% | 94.4% | 94.9% |
| `receive`, while one gateway is killed | 93.3% | 94.6% | 94.9% |
| CPU-seconds lost to the host's other guests | 627 | 221 | 42 |

The sends uploaded 102.4 to 102.8% of the package. One of 3 GB uploads about 105%, and has been timed [only on a busy host](gateways.md#at-1-gbits), where it **missed** the goal.

Gateways take 5.1 to 6.3 s of CPU for each GB, which is up to 0.8 of a core at 1 Gbit/s. One gateway peaked at 72 to 81 MB of memory.

## The main job and fast sends, modelled

`batonlab seeded NAME --seed 9201 --seeds 3` takes about 20 minutes of a core for each seed. The bound on stretch is 1, and the relays' links could hold 2.5 times the load of `long`, and 1.27 times that of `long-double`.

| The worst transfer of each seed | Today | b613c1b | Goal at p99 |
|---|---|---|---|
| `long`: sends | 1.012, **1.013**, 1.012 | 1.012, the worst of three other seeds | 1.012 |
| Their extra bytes | 0.7%, 0.9%, 0.8% | 0.7%, likewise | 1% |
| Receives | 1.005, 1.005, 1.005 | **1.007**, likewise | 1.006 |
| `long-double`, with half the relays' links: sends | **1.051, 1.029, 1.053** | **1.186, 1.152, 1.149** | 1.015 |
| Receives | **1.050, 1.027, 1.029** | **1.166, 1.200, 1.176** | 1.01 |

`long` ran at commit 12cd199b. `long-double` ran at 8347e5f9, which adds one rule after a look at these seeds. Its reachable uplinks are 96% busy, and a send moves 18 to 39 copies away from sound relays, [for no gain](slow-relays.md#half-an-hour-showed-what-five-minutes-did-not).

These are modelled sends of 6 TB among 2,000 relays, with the trial build: `batonlab seeded rush --crowds 0 --lead 5s`. A window shows what leaves the sender, and not the wait for the last copies. The bound is 1.

| Options | Worst stretch | Goal | Buffers |
|---|---|---|---|
| 1 Gbit/s among busy relays: `--sends 2 --busy 0.6 --busy-outbound 0.2 --for 90s --seed 9001 --seeds 3` | 1.007, 1.011, 1.013 | 1.015 | 285 MB |
| A whole send of 200 GB at 10 Gbit/s: `--sends 1 --mbit 10000 --size 200GB --for 0`, seeds 9301 and 9303 | 1.195, 1.106 | 1.2 | 1,072 MB |

Seed 9301 was used for tuning, and only just meets the goal. At 10 Gbit/s the rate dips at each new stripe, and the last copies come up to 6 s late.

## While holders slow down

Four of 80 relays slow to a tenth of their links, with true timers. A send's **overrun** is its seconds beyond 1.02 times its need. The goal is at most 10 s for every send, and it is **missed**.
Cells are the median and the worst overrun, and the sends that miss. The modelled rows are of commit 8347e5f9 and seeds 9201 to 9203, which were not used to tune for these workloads. On [some other seeds](slow-relays.md#what-is-left) half of the sends miss.

| | Now | b613c1b |
|---|---|---|
| `batonlab seeded slow-holders`: 90 overlapping sends, modelled | 7.2, 23; 18 | 16.2, 169; 66 |
| `batonlab seeded slow-holders-long`: 3 sends of ten minutes, modelled | 14.5, 18; 3 | 123, 194; 3 |
| `batonlab play slow-holders-short`: 10 sends on real processes, seed 9001 | 5.6, 14.2; 1 | 10.0, 22.5; 6 |
| Seed 9002 | 7.0, 13.5; 3 | 12.2, 28.6; 6 |
| Seed 9003 | 8.3, 17.0; 4 | 8.5, 27.1; 3 |

The real runs are of a build from before a slow relay lost all its lots, in turns with b613c1b, on a machine that other work kept up to 100% busy. So they are only a rough check of the model. No promise was broken.

## Under overload

`batonlab seeded roomy-overload --seed 1001 --seeds 3` models `small-overload` with disks and downlinks of true proportions. "Now" is just after commit 2dbc9911. Rules were chosen on the first two seeds.

| | Now | b613c1b, the first two seeds | Goal |
|---|---|---|---|
| Useful work while more is asked, as a share of the uplink | 98, 102, 90% | 92, 92% | 90% |
| A transfer's least share of its fair rate | **0.15, 0.18, 0.22** | 0.14, 0.16 | a third: **missed** |
| Copies stored over those due, at each delivery's release | 1.05, 1.09, 1.03 | not measured so | 1.1 |

Useful work includes the further copies that senders make themselves, so it overstates what relays do. Their uplinks were 95, 97 and 91% busy.
Sends of a minute or more upload 43, 47 and 24% extra in the median. [The journal](overload.md#the-least-share) has the causes of the least share, and the cures that failed.

## Disks and distant connections before commit 2ee1d197

These are three runs of `SIZE=1200 MEMORY=400 scripts/true-size` on a quiet 32-core machine, sorted by value. Commit e3ebfe73 recorded them.

| Job | CASE | Now | b613c1b | Goal | Bound |
|---|---|---|---|---|---|
| Receive one file | `receive:file:local:1.5` | 1.00, 1.00, 1.00 | 1.67 to 1.69 | 1.01 | 1 |
| Receive frames | `receive:frames:local:1.5` | 1.00, 1.00, 1.00 | 1.85 to 1.94 | 1.02 | 1 |
| One file onto a share | `receive:file:share:1.5` | 1.69, 1.70, **1.71** | 3.62 to 3.76 | 1.70 | 1.67 |
| Frames onto a share | `receive:frames:share:1.5` | 1.04, 1.23, **1.60** | 3.67 to 3.85 | 1.37 | 1.33 |
| Send one file from a share | `send:file:share:1.5` | 1.32, 1.32, 1.35 | 1.55 to 1.57 | 1.37 | 1.33 |
| Send frames from a share | `send:frames:share:1.5` | 1.35, 1.36, **1.43** | 1.55 to 1.58 | 1.37 | 1.33 |
| 90% is there already | `receive:frames:local:1.5:merge` | **0.72, 0.74, 0.74** | over 4 | 0.70 | 0.67 |
| Resume frames after a kill | `receive:frames:local:1.5:kill` | 0.76, **0.78, 0.80** | 1.62 to 1.66 | 0.76 | 0.67 |
| `receive --mhl` | `receive:file:local:1.5:mhl` | **1.02, 1.12, 1.31** | 2.33 to 2.35 | 1.01 | 1 |

The runs of commit 2ee1d197 that replaced them had `JOBS=5 LIMIT=100`, and the two connections below ran beside them. Four medians rose: frames from 1.00 to 1.07, frames onto a share from 1.23 to 1.63, the resume after a kill from 0.78 to 0.83, and `receive --mhl` from 1.12 to 1.25.
The two builds did not run in turns, so either the code or the machine may be the cause. In those four cases, b613c1b was as fast as before, except on the share, where it was slower too.

These are ranges of three runs of `batonlab far`, with both builds side by side on a busy 32-core machine.

| Options | Send, s | b613c1b | Receive, s | b613c1b |
|---|---|---|---|---|
| `--size 300MB --link 30Mbit --rtt 200ms --loss 2 --congestion cubic` | 89.5 to 91.1 | 89.6 to 90.1 | 85.9 to 86.7 | 86.4 to 86.7 |
| `--size 18MB --link 2Mbit`, with BBR and no loss | 81.6 to 82.2 | 81.3 to 84.5 | 77.5 to 78.2 | 77.8 to 78.0 |
