# The figures up to commit f6dab36

This page has the last figure for each goal up to that release, with its method. Most stand beside those of commit b613c1b. **Bold marks a missed goal.**
The journal has [older runs](earlier-figures.md) and [the first build's figures](baseline.md). [Development](../docs/design/development.md#the-lab) says what each `batonlab` command needs.

| Term | Meaning |
|---|---|
| Stretch | A user's whole wait, divided by the time that the package's bytes need at that user's bandwidth (at the TCP payload rate, and 20 s at least). Its bound is 1 |
| Extra bytes | What a user transfers beyond the size of the package |
| p99 | The 99th percentile. With under 100 transfers, that is the worst transfer |
| Real | Measured on real processes |
| Modelled | The real transfer engine on [a simulated network](../docs/design/development.md#two-simulators). The result depends on the seed, and not on the hardware. Seeds were not used for tuning unless the text says so |
| Quiet machine | A 32-core virtual machine that ran nothing else. Builds that are compared there took turns |
| Busy machine | A machine that ran other work too, so its figures are rough |

Where a cell lists three figures, they are three runs or three seeds.

## The main job

The workload `long` has eight sends and 27 receives of half an hour each, all at once, among 72 relays in three regions. They ask for 57% of the uplink of the relays that have an open port. Each hour 5% of the relays leave, and 5% reboot. `long-double` halves the relays' bandwidth.

`batonlab seeded NAME --seed 9601 --seeds 3` models them. The relays could carry 2.5 times the load of `long`, and 1.27 times that of `long-double`.

| Worst transfer of each seed | Now (commit c636f4b3) | b613c1b | Goal at p99 |
|---|---|---|---|
| `long`: stretch of sends | 1.012, **1.015**, 1.012 | 1.012 | 1.012 |
| `long`: extra bytes of sends | 0.7%, 0.7%, 0.7% | 0.7% | 1% |
| `long`: stretch of receives | 1.005, 1.005, 1.005 | 1.007 | 1.006 |
| `long-double`: sends | **1.042, 1.026, 1.074** | 1.186, 1.152, 1.149 | 1.015 |
| `long-double`: receives | **1.022**, 1.007, **1.039** | 1.166, 1.200, 1.176 | 1.01 |

b613c1b's figures are of three other seeds, and for `long` only their worst is given. The third seed of `long-double` [jams](double-load.md), and a send then moves 52 copies away from healthy relays.

**On real processes, the main job missed its goals.** `batonlab play long --seed 2001` ran once, at the older commit 38981a7, on 120 one-core virtual machines that were 80 to 250 ms apart. All transfers ended, and no promise was broken.

| Median, worst | Stretch | Goal | Extra bytes | Goal |
|---|---|---|---|---|
| 8 sends | 1.031, **1.058** | 1.015 | 0.9%, **1.7%** | 1% |
| 27 receives | 1.015, **1.039** | 1.01 | 0.3%, 0.4% | |

Those machines were short of CPU: 57 were over 70% busy at some time. A client peaked at 473 MB of memory, and a relay at 255 MB.
Transfers of five minutes or less have [goals of their own](earlier-figures.md#stretch-at-peak-load). Senders **missed** all of those when they were last measured, at commit 2609d00.

## What the fixes since 9f0f77b cost

Commits 9f0f77b and 12e54d4d took turns on the quiet machine, under `sudo SIZE=1200 MEMORY=400 scripts/true-size CASE` ([the method](#on-users-disks-at-true-size)). The cases ran side by side. Cells are the seconds of the whole command, and the network needs 24.

| Job | CASE | Now | 9f0f77b |
|---|---|---|---|
| Send frames | `send:frames:local:1.5` | 25.3, 24.8, 24.9 | 25.0, 24.9, 24.8 |
| Receive frames | `receive:frames:local:1.5` | 25.7, 25.8, 26.7 | 25.9, 25.8, 25.9 |
| Receive one file | `receive:file:local:1.5` | 25.5, 25.2, 25.9 | 25.4, 25.3, 25.3 |
| The same onto a share | `receive:file:share:1.5` | 42.5, 42.2, 43.2 | 42.8, 43.2, 42.5 |
| Send a correction of 1 MB in that file | `send:file:local:1.5:version` | 16.9, 17.0, 17.0 | 17.5, 17.1, 17.1 |
| Update the recipient's copy | `receive:file:local:1.5:version` | **50.8, 51.6, 51.4** | 35.2, 35.2, 36.0 |

An update takes 45% longer, since it reads the old file once more to prove that you have not edited it. A receive onto a drive without change times also reads its files once more, which was not timed.

In the model, [the main job](#the-main-job) is level too. Over its three seeds of `long`, the worst stretch at commit be9b6d51 is 1.014 for sends and 1.006 for receives, against 1.015 and 1.005.

## On users' disks, at true size

```sh
sudo SIZE=1200 MEMORY=400 scripts/true-size CASE...
```

This moves 1.2 GB at 50 MB/s with real processes. The program and its cache get 400 MB of memory, so the package does not fit in the cache. The disk is a modelled spinning disk under real ext4, 1.5 times as fast as the network. The "share" is bindfs on top of that disk. "Frames" are files of 12 to 50 MB. No real NAS, Mac or Windows computer was measured.

Stretch here leaves out about 2 s that do not grow with the package. For a resumed or partial transfer, it is relative to the time of the whole package.
The bound is the time of the network, or of the disk's necessary passes if that is longer. It is reasoned, and a share's own cache can beat it.
The cases ran side by side on the quiet machine, and competed for its cores at times. "Over" marks runs that were stopped. All others gave the right files.

| Job | CASE | Now | Commit | b613c1b | Goal | Bound |
|---|---|---|---|---|---|---|
| Receive one file | `receive:file:local:1.5` | **1.03**, 1.00, 1.00 | 2ee1d197 | 1.66 to 1.71 | 1.01 | 1 |
| Receive frames | `receive:frames:local:1.5` | **1.14**, 1.00, **1.07** | 2ee1d197 | 1.86 to 1.95 | 1.02 | 1 |
| One file, for ten minutes | with `SIZE=3600 LINK=6` | 1.01, 1.01, **1.02** | cb4237c2 | not run | 1.01 | 1 |
| Frames, for ten minutes | likewise | 1.01, 1.02, 1.02 | cb4237c2 | not run | 1.02 | 1 |
| One file onto a share | `receive:file:share:1.5` | **1.95**, 1.68, 1.70 | 2ee1d197 | 3.70 to over 4 | 1.70 | 1.67 |
| Frames onto a share | `receive:frames:share:1.5` | **1.99, 1.49, 1.63** | 2ee1d197 | 3.83 to over 4 | 1.37 | 1.33 |
| Send one file from a share | `send:file:share:1.5` | **1.57**, 1.31, 1.29 | 2ee1d197 | 1.55 to 1.58 | 1.37 | 1.33 |
| Send frames from a share | `send:frames:share:1.5` | **1.53**, 1.33, 1.31 | 2ee1d197 | 1.54 to 1.61 | 1.37 | 1.33 |
| 90% is there already | `receive:frames:local:1.5:merge` | **0.73, 0.74, 0.72** | 2ee1d197 | over 4 | 0.70 | 0.67 |
| The same on a share | `receive:frames:share:1.5:merge` | **0.79, 0.79, 0.81** | earlier | over 4 | 0.76 | 0.73 |
| All is there already | `receive:frames:local:1.5:there` | 0.70, 0.70, **0.71** | earlier | 0.86 | 0.70 | 0.67 |
| The same on a share | `receive:frames:share:1.5:there` | **0.76, 0.76, 0.78** | earlier | 3.31 to 3.51 | 0.70 | 0.67 |
| Resume one file from 90%, after a remount | `receive:file:local:1.5:remount` | 0.72, 0.72, 0.74 | earlier | 1.40 to 1.41 | 0.76 | 0.67 |
| Resume frames after a kill | `receive:frames:local:1.5:kill` | **0.83, 0.81, 0.84** | 2ee1d197 | 1.63 to 1.65 | 0.76 | 0.67 |
| The same after a remount | `receive:frames:local:1.5:remount` | **0.77, 0.79, 0.81** | earlier | 1.60 to 1.67 | 0.76 | 0.67 |
| The same on a share | `receive:frames:share:1.5:remount` | **0.84, 0.88, 0.92** | earlier | over 4 | 0.76 | 0.73 |
| Resume a send from 90% | `send:frames:local:1.5:remount` | **0.71, 0.73, 0.76** | earlier | 0.72 to 0.89 | 0.70 | 0.67 |
| `receive --mhl` | `receive:file:local:1.5:mhl` | **1.25, 1.38**, 1.00 | 2ee1d197 | 2.33 to 2.40 | 1.01 | 1 |
| `send --mhl` from a share | `send:file:share:1.5:mhl` | 1.31, 1.31, 1.36 | earlier | 2.91 to 2.93 | 1.37 | 1.33 |
| Receive 60,000 files of 7 kB | `receive:crumbs:local:1.5` | **1.24, 1.24, 1.26** | earlier | over 5.6 | 1.05 | 1 |
| `check` those files | `check:crumbs:local:1.5` | **1.86, 1.91, 2.25** | earlier | over 6 | 0.70 | 0.67 |
| Resume those files from 90% | `receive:crumbs:local:1.5:kill` | **4.20, 4.60, 5.06** | earlier | over 6 | 0.76 | 0.67 |

The figures of commit 2ee1d197 are in the order of the runs. In the first run, the machine's cores waited 1,091 s in all for its host, against 63 and 47 s in the others.
Frames, frames onto a share, the resume after a kill and `receive --mhl` are slower in the median than [when they were last measured](earlier-figures.md#disks-and-distant-connections-before-commit-2ee1d197). The cause is not known.
"Earlier" is a build from before commit e3ebfe73, which recorded those figures.

The last three rows use `SIZE=400 COUNT=60000 MEMORY=512`. The ten-minute runs are of commit cb4237c2. Their disks have only 9 MB/s, so their stretch leaves out 5 to 25 s, mostly for the last writes. Their whole commands took 618 to 634 s, where the network needs 600.

One real delivery of 20 GB of frames ran on the quiet machine, at 1 Gbit/s and in 512 MB of memory, with three copies on 16 relays ([the command](../docs/design/development.md#on-users-disks)). Six relays left, one each minute.
The network needs 171 s. The receive took 173 s and gave the right files. The send took 189 s, since it also uploaded the parity, which adds 10%.

Each of the following ran once on a busy machine. The journal has [their settings, and more cases](earlier-figures.md#on-users-disks).

| Job | Figure | Bound |
|---|---|---|
| Receive frames through `watch`, the page or the Go package, or onto a modelled USB disk | 1.00 each | 1 |
| Receive one file onto a share on the USB disk | **1.82** | 1.67 |
| Receive files of 100 kB, and of 30 kB, onto the USB disk | **1.49** and **1.47** | 1 |
| `check` those files | **0.99** and **2.22** | 0.67 |
| Send 170,000 files of 9 kB from a local disk, and from a share | 43 s and **85 s** | 41 s and 66 s |
| Receive 170,000 files of 6 kB | **38 s** | 21 s |

## With unlimited bandwidth

`batonlab bench --size 2GiB --relays 6` sends and receives one file over loopback, with real processes on the quiet machine. The peer is rclone's crypt over SeaweedFS, with three synced copies on six servers. The peer uses no TLS, signs nothing and stores no parity.

| | Send, s | Receive, s | Speed of both, relative to the peer |
|---|---|---|---|
| Now (commit c40bac7) | 2.29, 2.57, 2.35 | 0.98, 1.21, 1.17 | **2.12, 1.81, 1.93** |
| b613c1b | 2.34, 2.39, 2.44 | 1.90, 1.88, 3.72 | 1.63, 1.60, 1.10 |
| The peer | 5.64, 5.71, 5.73 | 1.28, 1.14, 1.05 | 1 |
| Bound: only writing and syncing as many bytes | 1.77, 1.95, 2.10 | 0.59, 0.53, 0.54 | 2.93, 2.76, 2.57 |

The goal of 2.2 times the peer's speed is **missed**. So is the goal of a quicker receive than the peer's: the two are level.

The same 2 GiB in a million files, on a `baton dev` network, is sent in 15 to 17 s (b613c1b: 16 to 19 s). That takes more CPU than before: 68 to 76 s, against 56 to 63 s. On a busy machine it is received in 30 to 37 s (b613c1b: 30 to 35 s). Both beat `cp -r`, which takes 41 to 50 s.

## Beside the first working build

Commit 1233a49 is [the baseline](baseline.md). It ran in turns with commit fdd2533b on the quiet machine. The first four rows are whole commands, with nothing left out, under `SIZE=1200 MEMORY=400 scripts/true-size` on a local disk; the network needs 24 s. The other rows are from `batonlab bench --relays 8`, whose files fit in the cache.

| | Now | Baseline |
|---|---|---|
| Receive one file, s | 25.5, 26.0, 25.7 | 24.4, 24.4, 24.4 |
| Receive frames, s | 26.5, 26.5, 26.2 | 29.0, 29.5, 29.1 |
| Send one file, s | 24.8, 24.8, 24.8 | 24.9, 24.9, 24.9 |
| Send frames, s | 24.9, 24.9, 25.0 | 25.0, 25.0, 25.0 |
| Send 2 GiB with unlimited bandwidth, s | 2.95, 2.67, 2.77 | 3.79, 2.72, 3.25 |
| Receive it, s | 1.19, 1.17, 1.29 | 2.24, 1.89, 2.10 |
| CPU-seconds for that: sender; recipient; relays | 8.0 to 9.5; 5.4 to 5.7; 24 to 28 | 10.2 to 18.9; 6.2 to 6.7; 41 to 52 |
| Peak memory for that, MB: sender; recipient; relay | 324; 126; 150 | 358; 167; 117 |
| Send 1 MB, ms | 88, 94, 95 | 133, 100, 99 |
| Receive it, ms | 79, 83, 95 | 81, 62, 61 |

The baseline is still quicker at receiving one file onto the slow disk, by 1.1 to 1.6 s, and at receiving 1 MB. Its relays use less memory.

## One user on a distant or slow connection

These are real processes under `batonlab far`, at commit 2ee1d197 on the quiet machine, beside [the disk cases](#on-users-disks-at-true-size). The goal is to be no slower than b613c1b, and the medians are level. One send **missed** it, in the run whose cores waited for their host.

| Options | Send, s | b613c1b | Receive, s | b613c1b |
|---|---|---|---|---|
| `--size 300MB --link 30Mbit --rtt 200ms --loss 2 --congestion cubic` | **95.1**, 89.4, 89.7 | 91.0, 89.8, 89.0 | 85.9, 86.3, 85.8 | 88.3, 86.3, 86.2 |
| `--size 18MB --link 2Mbit`, with BBR and no loss | 82.3, 81.5, 82.3 | 82.1, 82.9, 82.3 | 77.5, 77.6, 77.5 | 77.9, 77.7, 78.1 |

### CPU

Cells are CPU-seconds for each GB, in the median of three `batonlab far` runs of an earlier build on a busy machine, with round trips of 80 ms. A relay's GB is one that it stores or serves.
The bound is the essential work alone, which was measured on another machine. The goal is twice the bound, and every role **misses** it.

| | Sender | Recipient | Relay |
|---|---|---|---|
| 400 MB at 50 Mbit/s, 6 relays: now | **11.5** | **15.0** | **8.7** |
| b613c1b | 13.3 | 19.8 | 9.7 |
| Bound at 50 Mbit/s | 3.0 | 3.6 | 3.2 |
| 3 GB at 1 Gbit/s, 32 relays: now | **8.5** | **9.4** | **7.9** |
| b613c1b | 8.7 | 12.2 | 8.2 |

At 1 Gbit/s the sender peaked at 395 MB of memory and the recipient at 195 MB (b613c1b: 397 and 212).
The table leaves out the [long windows](wake-ups.md#long-windows) that a receive of over a minute uses. In a trial build, those saved a recipient a third of its CPU at 50 Mbit/s, and the relays 15%.

### Other traffic beside a transfer

One other TCP connection beside a transfer on 20 Mbit/s gets **0.8 to 2.1 Mbit/s**, and the goal is 2. With b613c1b's rules it got 0.3 to 1.2. The figure is from six transfers under `batonlab far --link 20Mbit --neighbour` on a busy machine, at commit ec85304. [The journal](neighbours.md) has the designs that were tried.

## Fast users

These are modelled transfers among 2,000 relays: `batonlab seeded rush --lead 5s OPTIONS`. They ran at commit 79442053, on seeds 9601 to 9603.

| Job | OPTIONS | Worst stretch | b613c1b | Goal | Buffers |
|---|---|---|---|---|---|
| Sends at 1 Gbit/s among relays that are 60% busy | `--crowds 0 --sends 2 --busy 0.6 --busy-outbound 0.2 --for 90s` | 1.009, 1.007, 1.005 | 1.08 | 1.015 | 285 MB |
| A send of 200 GB at 10 Gbit/s | `--crowds 0 --sends 1 --mbit 10000 --size 200GB --for 0` | 1.196, 1.185, 1.145 | 2.1 | 1.2 | 1,072 MB |
| A receive of 200 GB at 10 Gbit/s | `--mbit 10000 --recipients 1 --size 200GB --for 0` | 1.019 | 1.35 | 1.2 | 600 MB |

The first row measures 90 s of a 6 TB send, so it leaves out the wait for the last copies. The send at 10 Gbit/s only just meets its goal.
b613c1b's figures are from separate runs of an earlier model, in which the user had cores for only 8.3 Gbit/s.

## Crowds

A crowd is 40 recipients who fetch one package at once, at 1 Gbit/s each. `batonlab seeded rush --seed 9601 --seeds 3 OPTIONS` models crowds among 2,000 relays with 840 Gbit/s in all. Half of the relays have no open port. Each hour 5% leave, and 5% reboot.
The measurement begins 20 s after the first start, and leaves out each transfer's start and end. The bound is the traffic that the holders could serve if it were spread perfectly.

| Job | OPTIONS | p99 stretch (commit 79442053) | b613c1b | Goal | Bound, Gbit/s |
|---|---|---|---|---|---|
| 200 Gbit/s with no hole punching | `--crowds 5` LOAD | 1.005, 1.005, 1.006 | 1.39 (one seed) | 1.01 | 282 to 286 |
| 400 Gbit/s when 70% of punches work | `--crowds 10 --punch 0.7` LOAD | **1.011** (only seed 9601) | can't punch | 1.01 | 512 |
| One crowd among relays that are 60% busy | `--busy 0.6 --busy-outbound 0.2 --lead 5s` | 1.004, 1.004, 1.003 | 1.34, 1.37, 1.10 | 1.01 | 73 to 81 |

LOAD stands for `--size 1TB --for 30s --lead 4m30s`, which has repair under way. b613c1b's engine ran on other seeds, in a model that did not yet charge for users' disks. None of these has run on real processes at this size.
The goal at 400 Gbit/s was **missed** on that seed. Commit 90e6470 met it on three other seeds, with 1.005 to 1.007. A rule that [slowed the slowest recipients](crowds.md#a-later-check-on-fresh-seeds) has since been removed, and these runs have not been repeated.
With repair under way, relays send 1.11 to 1.13 bytes for each byte that five crowds keep, against 1.04 before. [The journal](crowds.md) has each change's gain.

### A crowd on real processes

`batonlab play rush-1500 --seed 7401` checks the model. It has 1,500 relays with a twentieth of the true bandwidth, in three regions, half of them behind routers. A sender uploads 4 GB and six recipients fetch it, each at 200 Mbit/s. During the receives, 5% of the relays vanish and a record node dies.
It ran once on the quiet machine, which was at most 56% busy. No promise was broken. The prediction is from `batonlab seeded`, with the same name and seed.

| | Real | Predicted |
|---|---|---|
| The send to 717 holders: stretch; extra bytes | 1.088; 4.5% | 1.090; 4.6% |
| The receives: median and worst stretch | 1.019, 1.023 | 1.009, 1.016 |

The goal is agreement within 0.01. Three of the six receives **miss** that by up to 0.004, [for an unknown cause](rush-on-real-processes.md). The relays' uplinks were at most 9% busy. With [nearly full uplinks](earlier-figures.md#nearly-full-uplinks-on-real-processes), real transfers were up to 0.016 slower than predicted.

### 300 senders on 60 relays

`batonlab play busy --seed 7501` has true rates: 60 relays of 100 to 1,000 Mbit/s in three regions, half of them with no open port. One package of 20 GB goes to four recipients at 1 Gbit/s, among 299 other live deliveries. At the peak, three relays and a record node are destroyed.
The goals are no broken promise, and a p99 stretch of 1.03 for transfers of over five minutes. **Both are missed**, because the relays run out of connections. The prediction has no such limit.

| Median and p99 stretch | Real | Predicted |
|---|---|---|
| Sends of 20 s | 1.79, 17.4 | 1.18, 1.51 |
| Sends of 1 to 5 minutes | 3.05, 5.56 | 1.08, 1.20 |
| Sends of over 5 minutes | 1.99, **2.08** | 1.06, 1.10 |
| Receives of 20 s | 1.49, 2.87 | 1.06, 1.17 |
| Receives of 1 to 5 minutes | 1.05, 1.51 | 1.02, 1.03 |
| Receives of over 5 minutes | 1.017, **1.059** for the 24 of 100 that ended | 1.008, 1.016 |
| The 20 GB: its send; its receives | 3.86; 1.017 to 1.056 | 1.62; 1.019 to 1.033 |

All 300 sends ended, and no byte was wrong. The run stopped after 15 minutes, which cut off 76 receives that had begun late. The checker counts those as broken promises, and also ten calls of `status` that took up to 18 s. A relay peaked at **382 MB** of memory, and its goal is 256 MB.

It ran once, at commit ec853045 with [the fixes that the journal describes](busy-uplinks.md), on 36 virtual machines with 164 cores. Those were harder than a true network: 27 were over 70% busy at some time, and up to 31 hosts shared an address. Plain TCP had a p99 stretch of 1.10 there.

Relays [now use fewer connections and less memory](relay-connections.md), and only 128 of these sends run at once, but the real run has not been repeated at these rates. The model gives a p99 of **1.24** for long sends, with their wait, and 1.018 for long receives. Sends take up to 142 s too long, and [one relay closes 66 connections that are in use](bugs/uploads-take-all-connections.md#why-the-figure-rose). On real processes with users' lines of 0.6 Mbit/s, all 603 transfers ended and no promise was broken.

## While holders slow down

Four of 80 relays slow to a tenth of their bandwidth. A send's overrun is the time that it takes beyond a stretch of 1.02. The goal is at most 10 s for every send, and it is **missed**.
Cells are the median and the worst overrun in seconds, and then the number of sends that miss.

| Command after `batonlab` | Now | b613c1b |
|---|---|---|
| `seeded slow-holders`: 90 overlapping sends, modelled | 7.2, **23**; 18 | 16.2, 169; 66 |
| `seeded slow-holders-long`: 3 sends of ten minutes, modelled | 14.5, **18**; 3 | 123, 194; 3 |
| `play slow-holders-short --seed 9601`: 10 real sends | 18.1, **67.3**; 9 | 28.3, 77.3; 10 |
| The same with seed 9602 | 5.3, **13.1**; 1 | 12.1, 37.3; 6 |
| The same with seed 9603 | 6.2, **11.5**; 2 | 8.9, 18.4; 5 |

The modelled rows are of commit 8347e5f9 and seeds 9201 to 9203. On [some other seeds](slow-relays.md#what-is-left), half of the sends miss. The real rows are of commit 98c1d4d6, side by side with b613c1b on one 32-core virtual machine. They are rough: the three runs lost 3,572, 1,525 and 547 CPU-seconds to other virtual machines on the host.

## Among slow relays

In `jam`, 90 overlapping sends ask for half the uplink of 80 relays, of which 64 have only 2 Mbit/s. `batonlab seeded NAME --seed 9201 --seeds 3` models it.
The first two columns are the senders' median and worst stretch, and their median extra bytes. Those meet their goal, which is to be no worse than b613c1b. A send should also drop at most one healthy relay.

| NAME | Commit 8347e5f9 | b613c1b | Healthy relays dropped | b613c1b |
|---|---|---|---|---|
| `jam` | 1.16, 1.56; 8% | 1.22, 2.01; 10% | **1.8** | 2.3 |
| `jam-throttled`: a minute with a third of each uplink | 1.37, 3.70; 16% | 1.48, 3.73; 15% | **3.3** | 4.1 |
| `jam-fast`: timers 60 times too fast; only seed 9001 | 1.19, 1.36; 10% | 1.24, 1.57; 12% | **1.1** | 2.4 |

## Under overload

`batonlab seeded roomy-overload --seed 9601 --seeds 3` models three times the load that the relays can carry, with disks and downlinks of true proportions. b613c1b ran on seeds 1001 and 1002.

| | Now (commit 79442053) | b613c1b | Goal |
|---|---|---|---|
| Useful work during the overload, as a share of the relays' uplink | 102%, 99%, 103% | 92%, 92% | 90% |
| The least share of its fair rate that any transfer gets | **0.22, 0.21, 0.21** | 0.14, 0.16 | 0.33 |
| Copies stored, relative to those asked for | 1.02, 1.05, 1.05 | not measured this way | 1.1 |

Useful work includes copies that senders upload themselves, so it overstates what the relays do. Their uplinks were 97%, 94% and 97% busy.
Sends of a minute or more upload 23%, 46% and 32% extra in the median. [The journal](overload.md#the-least-share) explains the missed goal.

## Hole punching

```sh
batonlab far --relays 24 --outbound 12 --rtt 40ms --router keeps-ports CASE
```

These are real processes behind Linux routers, on the quiet machine. With `--router random-ports`, every punch fails. The goal is that failed punches cost nothing, and they cost no more than the runs vary.
Times are the median and the worst download of three runs. The bound is the time that the recipient's bandwidth needs.

| CASE | Punches | A build that does not punch | Now | Bound | Bytes over punched connections |
|---|---|---|---|---|---|
| The relays are the limit: `--uplink 20Mbit --link 100Mbit --recipients 4 --size 200MB` | work | 28.7, 30.8 s | 21.0, 21.7 s | 16.6 s | 26 to 35% |
| | fail | 30.3, 31.3 s | 29.6, 31.4 s | | none |
| The recipient is the limit: `--uplink 100Mbit --link 50Mbit --recipients 2 --size 150MB` | work | 25.9, 26.0 s | 25.8, 25.9 s | 24.9 s | 27 to 49% |
| | fail | 25.9, 26.3 s | 26.0, 26.1 s | | none |
| The same with `--size 25MB` | work | 4.9, 5.0 s | 4.8, 4.9 s | 4.1 s | 2 to 11% |
| | fail | 4.8, 5.1 s | 4.8, 5.0 s | | none |

## Through gateways

In `sudo scripts/through-gateways`, a user behind Debian's stock Squid reaches two gateways at 1 Gbit/s, with no added delay. These are whole real commands with 6 GB and eight relays, at commit d004e836 on the quiet machine. b613c1b has no gateways.
The goal is 90% of the bandwidth. Packet headers set the bound at 95.6%.

| | First run | Second | Third |
|---|---|---|---|
| `send` | 92.4% | 92.8% | 92.9% |
| `receive` | 94.8% | 94.9% | 94.9% |
| `receive`, while one gateway is killed | 94.9% | 94.7% | 94.9% |

A send of 3 GB has been timed [only on a busy machine](gateways.md#at-1-gbits), where it **missed** the goal.
A gateway takes 3.2 to 3.6 s of CPU for each GB, which is under half a core at 1 Gbit/s. It peaked at 67 to 70 MB of memory.

### From a link to a receipt

A recipient on Windows, behind a proxy, should need at most two minutes of its own time. It needs a double click, one paste and two more clicks. No person has been timed.
A scripted browser went from the double click to the receipt for 3 MB in 14.6, 14.8 and 20.8 s, with the Windows build under Wine, behind Squid, on a busy machine. One call inside Wine took 10 s of that. The figure leaves out reading the message and downloading the program.

## A second version

```sh
go test -tags long ./internal/e2e/versions -run - -bench SecondVersion -benchtime 1x -file 10000000000
```

These are three real runs on the quiet machine, over loopback to 8 relays, with one copy. The source is on a virtual SSD, and is dropped from the cache before each read. Of 3,000 frames, three change, one is cut and one is inserted. In the single file, 1 MB changes. b613c1b would transfer the whole package again.

| | Frames of 100 kB | Frames of 1 MB | One file of 10 GB | Goal |
|---|---|---|---|---|
| Uploaded | 2.7 MB | 11.1 MB | 3.4 MB | |
| Uploaded beyond the changed bytes, as a share of the package | 0.76% | 0.24% | 0.024% | 1% |
| Bound: one plain read of the files | 0.5 to 0.6 s | 2.0 to 2.1 s | 2.6 to 2.7 s | |
| The sender's wait | **0.9 to 1.5 s** | **2.4 to 2.9 s** | **4.2 to 4.8 s** | one read |
| Downloaded by a recipient who has the earlier version | 1.7 MB | 9.0 MB | 2.9 MB | |
| That recipient's wait | 0.7 to 0.8 s | 1.9 to 2.3 s | see below | one read |
| The wait of a recipient with no earlier version | 0.7 to 0.8 s | 2.0 to 2.4 s | 5.3 and 5.5 s | |
| The wait for the first version | 0.5 to 0.6 s | 1.7 to 2.1 s | 5.2 and 8.8 s | |

- About 0.7 MB of an upload is fixed, so much smaller packages miss the 1%.
- A recipient with no earlier version downloads 0.2 to 0.3% more than the files, and takes 1.5 to 2.1 times the CPU of an ordinary receive.
- A send that is never replaced should pay under 5% more CPU, and these runs are too noisy to show any cost. It took 27.5 to 31.0 CPU-seconds, against 27.3 to 41.8 at commit aae0e29c, which has no patches.
- No correction has run at full size or at a low bandwidth. One has run [under churn](second-version.md#what-safe-means), in fake time.

Those files fit in the page cache. A change of 1 MB in a file of 1.2 GB that does not fit is [timed above](#what-the-fixes-since-9f0f77b-cost), with ext4 on a modelled disk of 75 MB/s. The goal is one read, which takes 16 s. The sender reads the file 1.02 times. The recipient reads it twice, and writes it once.

The recipient misses the goal because baton never writes into the earlier version, where a crash would leave a mix of the two. So a changed file is copied on ext4, Windows and macOS. A whole download would take only 24 s here, at 50 MB/s.
XFS and Btrfs can clone the unchanged bytes. An update there reads the file 2.06 times and writes 1% of it (`go test -tags long ./internal/e2e/disks -run SmallChange -v`, as root).

## A large network

These are single real runs on one 32-core machine over loopback, most of them beside other work.

| What | Figure | Command |
|---|---|---|
| An idle relay among 500, with 40 live deliveries | 0.11% of a core, and at most 0.17%; the goal is 0.5% | a forerunner of `batonlab bench --relays 500 --deliveries 40 --size 20MB --rest 1m --dir /dev/shm` |
| A record node with 2,000 relays and 300 deliveries | 10% of a core, 278 MB of memory, 51 MB of disk | `batonlab books --dir /dev/shm --rest 30s` |
| The same with 18,000 relays and 3,000 deliveries | 87% of a core, 1.9 GB, 353 MB | add `--relays 18000 --deliveries 3000` |
| CPU of five record nodes in a busy minute (commit 98c1d4d6, three runs on the quiet machine) | 12.7 to 13.7 s, [up from](bookkeeping.md#what-was-dropped-and-what-is-open) 11.3 to 12.0 s at da7122e | `batonlab play tiny --seed 1001`, with the times in `/proc` |
| CPU of 20 relays in the same runs | 52.8 to 57.2 s, against 54.0 to 61.6 s at da7122e | the same |
| 150 queries at once, to record nodes with a sixtieth of a core | 65 to 96 are answered (three runs), and none takes over 15 s. One user alone gets 41 to 55 answers in that time | `go test ./internal/e2e -run - -bench Starved` |
| 2,000 volunteers join with one invite | 26 to 35 s (three runs) | `go test ./internal/e2e/volunteer -run - -bench TwoThousandJoin -benchtime 1x` |
| A million finished deliveries on record | 11.6 GB, and a start takes 2.8 s. Queries take up to 1.4 times as long, and an `inbox` of 20,000 takes 955 ms | `go test ./internal/role/recordnode -run - -bench TenYears -timeout 0 -deliveries 1000000` |
| Restoring such a record node; adding a new one | 506 s; **926 s** on a busy machine. The goal is 600 s | the same |
| A sender's proof for 40 recipients | 282 kB | `go test ./internal/role/recordnode -v -run EightTerabytes` |
| A recipient's proof, even among 1,000 | 9.1 kB | `go test ./internal/role/recordnode -v -run AmongAThousand` |
| What repair adds to a volunteer's ping on 20 Mbit/s: median, p99, worst | 3, 29, **75** ms with BBR; 3, **52, 216** ms with CUBIC. The goal is 50 | `batonlab far --sites --relays 7 --uplink 20Mbit --link 50Mbit --queue 1s --size 200MB --kill 2 --send-only` |

The relays of `books` hold no data, so it has no audits or repair. It ran before record nodes judged deliveries themselves, which takes more CPU and memory.
A sender's proof grows by up to 7.6 kB for each recipient and is read from every node, so a proof for 1,000 recipients needs several MB/s.

## Durability, simulated

These figures are from [`batonlab sim`](../docs/design/development.md#two-simulators). At the peak load, 2,000 relays hold 300 deliveries of 50 GB to 8 TB (1.5 PB with copies and parity), and 5% of the relays leave for good each hour.
A delivery is lost when 7 lots of one stripe have no honest copy. Cells are the deliveries lost on seeds 9201 to 9203, and then the most such lots that any stripe had on each seed. The goal is to be no worse than b613c1b, and it is met.

| Scenario | Command after `batonlab sim` | Now | b613c1b |
|---|---|---|---|
| A week of the peak load | `--coarse 32 --tick 2m --outages=false --keepers 1 --stand-in` | 0; 1, 1, 1 | 0; 2, 1, 1 |
| 1% of the volunteers collude against 6 TB for a week | `collusion --keepers 1 --seeds 1` | 0; 3, 3, 3 | 0; 3, 3, 3 |
| Churn doubles for a day, among 200 relays | FULL | 0; 2, 1, 1 | 10; 7, 2, 8 |
| The same when half of the relays have no open port | FULL `--outbound 0.5` | 0; 1, 1, 1 | not simulated |

FULL stands for `--history 30d --doubles-at 2h --for 26h --outages=false --relays 200 --deliveries 38 --largest 0 --coarse 4 --tick 1m`, a network as full as admission allows. In the third row, repair fell far behind on the first seed, and 836 lots lost their last copy. The table was made when admission promised up to a fifth more among 200 relays. With today's admission and three days of doubling (`--for 74h`), that seed loses nothing, and no stripe lacks more than one lot. Those runs, and the runs of crowds with repair under way, were made when recipients went ahead of routine repair. The simulator now gives repair four fifths of a crowded uplink, which is [more than real lines do](../README.md#known-issues).

[Further runs](earlier-figures.md#durability-simulated) cover tripled churn, attacks and whole months, and lose no delivery. One of them **misses** its goal: with 30% of the relays away for ten hours, 11 lots lost their last copy after waiting an hour for repair.

For faults during transfers, `batonlab seeded random --seed 100001 --seeds 10000` ran at commit 79442053. No run broke a promise.

No run can show one loss in a million, so `batonlab sim odds --size 6TB` computes the chance, assuming that holders leave independently.

| 6 TB in 3 copies | Chance of a loss |
|---|---|
| A week of 5% churn an hour, with each copy replaced within an hour | 3.6e-10; the goal is under 1e-6 |
| 10% of the relays vanish at once | 4.0e-10 |
| 20% vanish at once | 5.7e-4 |
| 30% vanish at once | 0.63 |

## Runs of f6dab36 itself

These ran on the quiet machine, in turns with commit 9f0f77b.

| 2 GiB, with no limit on the line | Send, s | Receive, s | Speed over the peer's median of 7.26 s |
|---|---|---|---|
| f6dab36 | 3.79, 4.21, 3.04 | 1.10, 2.43, 1.15 | 1.48, 1.09, 1.73 |
| 9f0f77b | 2.53, 4.17, 6.60 | 2.31, 1.68, 2.69 | 1.50, 1.24, 0.78 |
| rclone with SeaweedFS | 6.01, 5.70, 6.32 | 1.25, 1.11, 1.70 | |
| Only writing and syncing the bytes | 2.06, 2.19, 2.36 | 0.59, 1.80, 1.97 | 2.74, 1.82, 1.68 |

The disk set these times, and its own floor for a receive varied threefold.

| CPU-seconds a GB: sender / recipient / relay | f6dab36 | 9f0f77b | Floor |
|---|---|---|---|
| `bench --size 2GiB --relays 6` | 3.79 / 2.87 / 1.70 | 3.59 / 2.56 / 1.65 | 2.31 / 1.56 / 1.27 |
| `far --size 3GB --link 1Gbit --rtt 80ms --relays 32 --uplink 300Mbit` | 6.02 / 6.77 / 6.03 | 6.15 / 6.25 / 6.32 | 2.29 / 1.97 / 2.12 |

20 GB at 10 Gbit/s and 80 ms ran once, with one copy, eight cores and all files in memory. The send got 0.92 of the link in the median second and took 1,070 MB. The receive got 0.43, and took 638 MB.
