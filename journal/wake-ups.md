# What a byte costs at users' rates

## The problem

At 50 Mbit/s and at 1 Gbit/s, each role took three to six times the processor time of the [essential work](flows-follow-need.md#waking-once-for-a-frame). The goal is twice.

`perf` sampled real processes under `batonlab far`. At 50 Mbit/s a recipient spent 8% of its time in AES-GCM and BLAKE3, 17% in Go's scheduler and 16% in its machine's steps.
It pays for each frame, and not for each byte. An earlier count found 28,600 frames of 21 KB in a receive of 600 MB.

## Each change

These ran side by side, three times, on a 32-core virtual machine. Its host was busy in the first two runs, and runs at 1 Gbit/s shared its cores, so compare only within a run.
Cells are the CPU-seconds of the three runs, for `batonlab far --size 400MB --link 50Mbit --rtt 80ms --relays 6 --uplink 300Mbit`. Each row adds to the one before.

| Build | Sender | Recipient | All relays | The recipient's thread switches, thousands | |
|---|---|---|---|---|---|
| b613c1b | 5.7, 5.3, 4.7 | 8.8, 7.9, 7.2 | 30.9, 25.0, 22.7 | 68 to 80 | |
| Raw socket calls, with other work since that release | 5.1, 4.6, 4.0 | 7.1, 6.0, 5.3 | 26.8, 22.4, 19.8 | 43 to 49 | **kept** |
| Long windows for pulls | 4.9, 4.6, 4.2 | 4.8, 3.9, 3.5 | 22.7, 19.2, 16.8 | 24 to 25 | **kept**, with two more conditions |
| A relay's turns stay at 128 KiB or more while its uplink has room | 5.2, 4.7, 4.0 | 4.5, 3.7, 3.2 | 23.1, 18.7, 16.6 | 22 to 23 | no: too little for another rule |
| Long windows for puts too | 4.7, 4.3, 3.7 | 4.6, 3.7, 3.3 | 23.7, 18.1, 16.4 | 22 to 23 | no: three of seven seeds of `full-uplinks` missed a goal, against one |
| Fewer flows, also in the last minute | 4.7, 4.4, 3.8 | 4.4, 3.6, 3.2 | 22.5, 18.1, 16.1 | 21 to 22 | no; but see 1 Gbit/s below |

In the second row the recipient also no longer reads its files back, so only the sender's and the relays' figures tell of the socket calls.

### Raw socket calls

A system call that Go's scheduler knows of wakes the runtime's monitor thread. A socket never blocks, so on Linux it is read and written with raw calls.
Timed alone in commit b567e40, that saved a sender 11%, a recipient 13% and a relay 7%. [An earlier trial](cpu.md#the-rest) showed nothing, since with no limit on the link the monitor is awake anyway.

### The kernel's round trip

This also comes from b567e40, with its figures. A hundred TLS handshakes at once wait for cores, and on a path of 80 ms they showed 84 to 141 ms. A round trip that is taken for too long
hides the link's queue, so the flows grow to their bound. The kernel's figure for TCP's handshake was 81 to 94 ms. TLS's figure is still used behind a proxy or a middle relay,
on other systems than Linux, and where TCP's is under half of it, as behind a gateway.

### Long windows

A span is half of a window, so a window of 4 s, up to 256 KiB, gives long spans. In b567e40 that cost speed on a lossy link and among busy relays. Each condition in `sched/long.go` answers one such loss.
The figures here are modelled.

| Design | What went wrong | Remedy |
|---|---|---|
| A long span in a short window | Among holders of 1.2 Mbit/s a receive kept 94% of its link, not 99% | Not kept |
| Long windows, in half of the buffers at most, unless the gauges disagree | 90% among those holders, probably because the windows filled their queues | Only from a holder that gives under a quarter of its uplink: 99% |
| That, which is the build in the table above | In `long-short --load 2`, the worst short receive of three seeds took 1.84 for 1.68. The median send of `full-uplinks` took 1.22 for 1.05. Both runs also had the longer turns | Wait for 128 pongs, since the gauges begin by agreeing |
| That, and only if nine pongs in ten agree | Those figures became 1.55 and 1.10. But one real run on a busy machine showed no fewer thread switches | The usual share of 0.4 |
| Windows of an eighth of the time left | A test spliced 3% of a 40 s receive for no reason | No long windows in the last 30 s |

So a receive of under a minute gains little or nothing, and one of hours should gain what the table shows. The final rule was not timed again on a quiet machine.
On a busy one, a receive of 600 MB switched threads 63,000 times with it, and 77,000 times with the rule of nine in ten (one run each).
On two fresh seeds of `long-short --load 2`, the median and worst long receive took 1.009 and 1.018 with it, and 1.009 and 1.017 without. Long sends took 1.053 and 1.094, against 1.064 and 1.075.

### What they cost on far and slow links

Long windows had lost on a lossy link before, so the final rule ran there on real processes. Commit 6542798 and b613c1b ran side by side on a busy machine, three times each.
Each transfer lasts over a minute, so the rule applies. Neither change costs time. The recipient on the lossy link peaks about 10 MB higher, at 85 to 100 MB.

| `batonlab far` | Build | Send, s | Receive, s | The recipient's CPU-seconds |
|---|---|---|---|---|
| `--size 300MB --link 30Mbit --rtt 200ms --loss 2 --congestion cubic` | b613c1b | 89.6, 89.9, 90.1 | 86.4, 86.6, 86.7 | 4.1 to 4.2 |
| | 6542798 | 89.5, 90.0, 91.1 | 85.9, 86.5, 86.7 | 2.7 to 2.8 |
| The same with BBR | b613c1b | 89.4, 89.6, 91.8 | 86.3, 86.4, 86.6 | 3.4 to 3.6 |
| | 6542798 | 89.6, 90.2, 90.4 | 85.9, 85.9, 86.3 | 2.4 to 3.0 |
| `--size 10MB --link 1Mbit --rtt 40ms --queue 800ms` | b613c1b | 90.8, 90.8, 91.2 | 86.3, 86.5, 87.0 | 0.5 to 0.6 |
| | 6542798 | 90.0, 90.4, 90.8 | 85.5, 85.9, 86.9 | 0.5 |
| `--size 18MB --link 2Mbit --rtt 200ms` | b613c1b | 81.3, 81.5, 84.5 | 77.8, 77.8, 78.0 | 0.65 |
| | 6542798 | 81.6, 81.9, 82.2 | 77.5, 77.8, 78.2 | 0.57 |

## Thousands of handshakes at 1 Gbit/s

In `batonlab far --size 3GB --link 1Gbit --rtt 80ms --relays 32 --uplink 300Mbit`, the recipient opened 5,000 to 5,900 connections in half a minute.
It was at its bound of 496, and closed a flow that was in use a moment ago in order to dial another. The scheduler's model showed the same.

| Design | Dials | Price |
|---|---|---|
| Close a flow for that purpose only after 5 s of idleness (modelled, four seeds) | 740 to 820, for 5,200 to 6,200 | The receive ended 0.3 to 0.6 s later. The model does not charge for a handshake's processor time |
| The lower floor of flows until 5 s before the end, and quicker fading while the link is full (real) | 2,500 to 3,000 | None in three runs, and the recipient took a fifth less CPU. It was not tried with slow holders or loss, where such rules lost before |

Two more rules were built in commit 6b07d91, and taken back. With the first, a peer that has three flows gets another only in place of one that has been idle for 2 s.
With the second, a download's floor of n flows falls to six times the root of n in its last minute. The modelled receives need 25 s at 1 Gbit/s from 32 holders, and ran on three seeds.

| Rule | Dials | Seconds over the link's time |
|---|---|---|
| Neither | 5,700 to 5,900 | 1.40 to 1.59 |
| The wait of 2 s | 1,500 to 1,600 | 2.00 to 2.03 |
| The lower floor | 1,800 to 3,200 | 1.30 to 1.40 |
| Both | 1,200 to 1,500 | 1.37 to 1.52 |

Both together were level on six seeds of `seeded small`. But the lower floor fails `TestADownloadMayBeginAtAnyStripe`, whose holders are near: one of its five downloads took 15.4 s for 14.7.
So the wait ran alone on real processes, with `--size 1700MB`, in turns on a very busy machine.

| Build | Dials | The recipient's CPU-seconds | Its stretch | Most memory of sender; recipient, MB |
|---|---|---|---|---|
| b613c1b | 2,400 to 2,700 | 12.6, 13.0, 11.9 | 1.40, 1.37, 1.27 | 363 to 373; 192 to 211 |
| Neither rule | 2,700 to 2,900 | 9.2, 8.6, 7.9 | 1.27, 1.24, 1.32 | 378 to 381; 183 to 203 |
| The wait | 1,000 to 1,200 | 7.3, 7.1, 5.7 | 1.30, 1.28, 1.20 | 376 to 383; 185 to 202 |

It saves two CPU-seconds, and probably costs half a second of the user's time. A download wants so many flows only in its last minute, so the saving would not grow with the package.

### The cause, and the rules that were kept

The flows' windows together asked for about twice what the download's buffers held. So some holders took all the buffers, the other holders' flows fell idle, and those were closed to make room.
I found that last, when a trace showed a link at 80% with no free buffer. The rows are the same modelled receives, and each adds to the one before.

| Rule | Dials | Seconds over the link's time |
|---|---|---|
| None | 5,700 to 5,900 | 1.40 to 1.59 |
| Close a flow that was used within 5 s only if that evens out the peers' flows (this row had 2 s) | 2,000 to 2,100 | 1.83 to 2.10 |
| Among far holders, the floor of n flows is four times the root of n in the last minute | 1,100 to 1,200 | 1.29 to 1.60 |
| Further flows to a peer stop at seven eighths of the bound | 1,000 to 1,100 | 1.18 to 1.29 |
| Windows shrink to what half of the buffers hold, but not under three round trips | 540 to 630 | 0.82 to 1.14 |
| **The same, but not under four** | 760 to 820 | 0.82 to 1.05 |

The lower floor alone gave 1,600 to 3,200 dials and 1.15 to 1.49 s.

- **Three round trips were too few** for far holders at 10 Gbit/s. A modelled receive among 2,000 relays took 1.034, against 1.021 before. With four it took 1.017.
- **The first rule cost a lossy link 5%**, and I landed it before I had run `seeded lossy-cubic`. The median receive took 1.179, against 1.128 at b613c1b. There nearly every connection must be at work.
  So the rule no longer holds while the flows are slow and their places are over two thirds of the bound. That gives 1.124, with 8,400 to 9,500 dials as before.
- **The third rule is for routers.** A real recipient had 507 open sockets, but 566 with those that were closing. With the first two rules it still had 541 while it punched holes. With the third it had 465 in both cases.
  A transfer whose places or holders need the whole bound can still pass 512 by those that are closing.
- That rule made `TestADownloadMayBeginAtAnyStripe` miss its limit of 15.3 s, though the mean of 20 other seeds stayed at 14.6 s. Exempting near holders did not help. The shorter windows did, and the test is unchanged.

### A whole send at 10 Gbit/s

`batonlab seeded rush --crowds 0 --lead 5s --sends 1 --mbit 10000 --size 200GB --for 0` needs 166 s of the link, and takes 20 minutes and 9 GB to model.
The rate fell by half at each new stripe, since the rows in memory last under a second, and 210 new holders must be dialled and give credit first.

| Rule, each added to the one before | Seed | Stretch | Seconds with the link idle; waiting for the last copies | Dials |
|---|---|---|---|---|
| None | 9301 | 1.237 | 29.9; 4.1 | 48,600 |
| The first rule above, for puts too | 9301 | 1.215 | 23.6; 8.0 | 21,000 |
| A stripe is placed 2 s before its first row is encoded | 9301 | 1.228 | 19.1; 15.5 | 23,300 |
| | 9302 | 1.174 | 14.4; 10.9 | 32,400 |
| The third rule above, with other work on [slow holders](slow-holders.md) | 9301 | 1.195 | 22.1; 6.2 | 21,700 |
| | 9303 | 1.106 | 14.1; 0.6 | 27,800 |

Over a window of 22 s the early stripe gave 1.11 for 1.19, so I expected it to meet the goal. But on that seed the wait for the last copies grew by more than the link had gained.
Holders that are slower than their lots probably fall further behind a faster sender. If so, a larger package keeps more of the gain. None was run.

## Where the rest goes

These are shares of Go's CPU profiles, from one run each on a busy machine: 800 MB at 50 Mbit/s, and 1.7 GB at 1 Gbit/s. No single waste is left.

| At 50 Mbit/s | Sender | Recipient | Relay |
|---|---|---|---|
| Ciphers, hashes, sums, parity and signatures | 40% | 19% | 21% |
| Reading and writing sockets | 7% | 16% | 12% |
| Files | 11% | 9% | 18% |
| Go's scheduler | 11% | 10% | 10% |
| Allocation | 5% | 4% | 4% |

A later trial bounded what fewer wake-ups could still save, for example by writing from the goroutine that steps the machine. With one thread no goroutine wakes another thread.
These are CPU-seconds a GB for 250 MB at 50 Mbit/s, side by side on a busy machine, in one run. The transfer was too short for long windows, and its files were on tmpfs.

| Threads | Sender | Recipient | Relay |
|---|---|---|---|
| As on a large computer | 6.4 | 7.2 | 4.6 |
| Two, as the lab sets | 6.0 | 6.4 | 4.5 |
| One | 5.6 | 6.0 | 4.1 |
| The essential work, with a relay's building | 1.9 | 1.6 | 1.5 |

That is a tenth to a sixth, where the goal needs a third to a half. So I did not build it.

At 1 Gbit/s, handshakes take 7% of a recipient and 9% of a relay, and planning takes 10% of a recipient.

**`batonlab far` overstates two roles, since its files are on tmpfs.** A sender reads such a source twice, and seals and hashes it again. That was 24% of its time at 1 Gbit/s, which only senders from shares and the like pay.
A relay spends 6 to 7% in `fallocate`, for which tmpfs takes the memory at once.

## With no limit on the link

Handoffs of 2 GiB took 2.39 to 2.63 s at b613c1b, and 2.51 to 2.84 s with the [list of signed lots](signed-lots.md), in six runs each. Writing and syncing as many bytes took 2.00 to 2.38 s.
For 210 lots the list adds 70 syncs to about 310. A build that skipped it took 2.48, 2.65 and 3.74 s, against 2.45, 3.82 and 6.86 s. The disk stalled in three of those runs, so the list is neither blamed nor cleared.

Without the read-back, a receive took 1.56 to 1.62 s in the four runs of six in which the disk did not stall. The peer took 1.11 to 1.29 s on another machine of that kind. These cells are the best of six runs.

| Change | Receive, s | |
|---|---|---|
| None | 1.56 | |
| Write past the cache from the start | 1.60 | no gain |
| Begin no piece with another holder while the one that has it in memory is quick | 1.52 | The relays read under 100 MB from the disk, not 400 to 500. I had expected that to show in the time |
| Both, with 64 open pieces and 32 MB waiting for the disk | 1.50 | too little, and a kill would lose more |

None was kept. The disk took about 1.5 GB/s in these receives and 3 GB/s in the handoffs, so [something else](#the-timers-slack) held a receive back.

### Timelines

One send and one receive of 700 MiB ran under Go's execution trace. The machine and its disk were very busy, so the trace shows what waits for what, and not how long that takes on a quiet one.

| Receive | From, ms | What it waits for |
|---|---|---|
| Start, record and file list | 0 | 13 syncs, one after another: 7 for the home's notes on places, 4 for the memo, and 2 for the destination. They took 200 ms of these 280 |
| The first quarter of the bytes | 280 | Writes through the page cache, at 1 GB/s, until the disk is judged fast |
| The rest | 500 | Direct writes, about 16 at a time, of 16 ms each |
| Sync, rename and receipt | 1,030 | Nothing: 15 ms |

The send made its last sync before the upload at 40 ms, and had encoded all rows at 810 ms. Then the sync of its journal took 827 ms, on the disk that it shares with the relays. No relay can sign before that.
The handoff followed 70 ms later. In the one relay that I read, the writers spent 96% of their time in system calls in `sync_file_range`, for lots that are kept in the cache.

In two more receives, one thread nearly always waited in the kernel's throttle for background writes (`rq_qos_wait`). That is probably the sweep, which would then take a fast disk for a slow one.

That gave three suspects, and none was the cause. In a later trace the syncs took about 10 ms together. A receive that wrote nothing at all was no quicker.
Without the relays' early writeback, handoffs took 2.43 and 2.60 s against 2.45 and 2.89 s, which is within their noise.

### The timers' slack

The disk of a quiet 32-core machine took 2 GiB of direct writes in any order in 0.51 to 0.82 s, so it was not the limit. Counters in the recipient showed 15 pieces handed to workers, and only 7 being worked on.

The cause was the [2 ms of timer slack](cpu.md#the-profile-did-not-add-up) that saves a relay's wake-ups. Go's scheduler sleeps 3 µs before it takes a new goroutine from a busy thread, and the slack stretches that sleep too.
These are receives of 2 GiB in turns, from one build with switches. The machine's host was busy, above all in the second round.

| | First round, s | Second round, s | The recipient's CPU-seconds |
|---|---|---|---|
| As it was | 1.46 | 1.67 | 4.5, 5.1 |
| No slack in the recipient | the disk stalled | 2.15 | 5.8, 7.2 |
| That, and direct writes from the start | 1.19 | 1.34 | 5.1, 5.9 |
| No slack, and only the holder that has a piece in memory | 1.10 | 1.91 | 5.3, 6.9 |
| All three | 1.08 | 1.44 | 5.3, 6.5 |

With the slack, on a quieter machine, the other two changes together gained nothing: 1.53 and 1.55 s against 1.53 and 1.44 s. Three to four times the buffers hid the slack (1.16 and 1.18 s), but a kill would lose more.
To time the slack by itself, receives of 1.5 GiB wrote nothing, and asked only the holders with the piece in memory.

| | Seconds |
|---|---|
| With the slack | 1.24, 1.44, 1.52 |
| **None in the recipient** | 1.01, 1.09, 0.83 |
| None in the relays either | 0.96 |
| That, with six threads in each relay, in a quieter minute | 0.63 |

So only nodes keep the slack. A whole receive [then took](figures-up-to-f6dab36.md#with-unlimited-bandwidth) 0.98 to 1.21 s. Without the slack, relays at 50 Mbit/s took 6% more CPU, and users no more. With no limit on the link a user takes about a sixth more.
CUBIC, fixed socket buffers, waking for each packet and `io_submit` in the recipient each changed nothing beyond the noise.

The handoff keeps the disk busy from its first tenth of a second to its last. It took 2.2 to 2.9 s while only writing as many bytes took 1.7 to 2.2 s.
More threads in the relays, no cached copy, three cached copies and no list of signed lots were all no quicker. The goal of 2.2 times the peer needs about 0.4 s less in all.

## Many files

`batonlab bench --size 250MB --files 500000 --relays 6 --dir /dev/shm` ran in turns on a busy machine. A million files have not been timed again.
The later build is commit 068b4f4. Its sender takes a fifth more CPU, and I did not find out why.

| Build | Send, s | Receive, s | CPU-seconds of sender; recipient | Their most memory, MB |
|---|---|---|---|---|
| b613c1b | 9.6, 13.1, 13.5 | 18.5, 21.6, 26.1 | 27 to 28; 47 to 51 | 282; 254 |
| Later | 14.4, 12.2 | 11.6, 10.2 | 32 to 35; 37 to 39 | 297; 289 |
