# Where the time goes in the main job

**At 1 Gbit/s, with 2,000 relays and 40 recipients, the job took 1.12 times its limit, and 1.07 times for 90% of the recipients. The package was 20 GB, not 6 TB.**
With half the relays' bandwidth it took 1.49 times, because 385 relays carry the whole crowd while 1,600 have next to nothing to do. 6 TB would get 640. That is [the hard case](#with-half-the-bandwidth).
[A later table](where-the-time-goes-2.md) has the job after its cure.

## The question

The main job is 6 TB from one sender to 40 recipients, over 2,000 relays of which half are outbound-only and 5% leave each hour.
So far only the model has played it. Real processes have run it with at most 1,500 relays on one machine, at rates that its 32 cores could carry, and with the files in memory.

Forty recipients at 1 Gbit/s, and the relays that feed them, take more cores than one machine has. So only many machines can say how far real processes are from the limit
at that rate, with real disks and real round trips, and whether the time beyond it goes to work, to a tail or to waiting.
It takes a machine for each user and record node, and about a hundred for the relays: in a rehearsal, 40 relays filled a machine of four cores.

## The method

```sh
go build -tags timed -o baton ./cmd/baton
batonlab play main-job --table --plain-tcp --baton ./baton --own-network --mtu 60000 --machines ... --self N
```

The product is commit e5ca74cd, with the timing of requests added. A model ran and read both runs, once each. Every download had the right bytes, and the checker found no broken promise.

| | The main job | This run |
|---|---|---|
| Package | 6 TB: 350 stripes, in lots of 256 MiB | **20 GB**, one file: 19 stripes, in lots of 16 MiB. The machines had 25 GB of free disk |
| Users | 1 and 40, at 1 Gbit/s | The same, each on its own machine of 4 cores and 16 GB, with the file on disk. All recipients begin at the handoff |
| Relays | 2,000, half outbound-only | The same, 18 to 20 on each of 103 machines of 3 cores. Each has its own line, but they share a disk and an address |
| Their uplinks | 100 to 1,000 Mbit/s, of which others take 20 to 60% | 40, 80, 80, 200 and 400 Mbit/s in equal parts, with no other delivery. Downlinks are four times that |
| Churn | 5% leave each hour | **Churn and the network's timers run ten times as fast**: 5% leave in 6 minutes, without a word, and as many reboot. None joins. About 30 holders left |
| Record nodes | 5 | 5, on 8 cores each |
| Round trips | | three regions, 80, 160 and 250 ms apart, and 10 ms within each |

What flatters baton: the relays' lots fit their page cache, the machines' hosts probably cache the users' disks too, packets have up to 60,000 bytes, and only full queues lose any. Much of the source was still cached in the first run, which the lab now prevents.
What burdens it: the machines' tunnels take about as much CPU as baton, the cores' measured speeds differ fourfold, and fast timers mean ten times the control traffic. The lab also takes 3 s between the handoff and the first receive, to delete the source.

## The table

This is the lab's output, without the nodes' counters. A phase is seen only if it lasts until a progress line, of which there are five a second. "Cores" are a process's own, and "machine's cores" include the tunnels.

### Time and limit

| Who | Count | Failed | Took, s: half | 90% | last | Limit, s | Over the limit: half | 90% | last | The line needs | The disk | The cores | Plain TCP fills |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| senders | 1 | 0 | 179.6 | 179.6 | 179.6 | 165.7 | 1.083 | 1.083 | 1.083 | 165.7 | 10.6 | 2.8 | 98% |
| recipients | 40 | 0 | 170.4 | 172.3 | 190.0 | 165.7 | 1.028 | 1.039 | 1.146 | 165.7 | 60.7 | 3.4 | 98% |

The whole of `main-job` took **372.6 s, and the limit is 331.5 s: 1.12 times**. It met 207 faults on 150 machines.
A user's limit is the longest of what its package needs on its line, on its machine's disk and on its cores; the table has the medians.
The whole's limit has each recipient begin at its sender's limit, or when it is due.
It leaves the relays out. What the recipients want takes 20.7 s on the uplinks of all 2000, and 94.2 s on those of the 385 holders.
Just before, in MB/s, the machines wrote 327 (221 to 447) and read 4093 (952 to 6660), and one core encrypted and hashed 1440 (471 to 2027).

### Phases

| Who | Phase | Seen in | Finished at, s: half | 90% | last | Tail | Lasted, s: half | 90% | longest |
|---|---|---|---|---|---|---|---|---|---|
| senders | starting | 1 | 0.3 | 0.3 | 0.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | scanning | 1 | 0.5 | 0.5 | 0.5 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | asking the network for room | 1 | 0.7 | 0.7 | 0.7 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | uploading | 1 | 175.8 | 175.8 | 175.8 | 0.0 | 175.1 | 175.1 | 175.1 |
| senders | collecting the relays' receipts | 1 | 179.5 | 179.5 | 179.5 | 0.0 | 3.7 | 3.7 | 3.7 |
| senders | **all** | 1 | 179.6 | 179.6 | 179.6 | 0.0 | 179.6 | 179.6 | 179.6 |
| recipients | starting | 40 | 183.0 | 183.1 | 183.1 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | reading the record | 13 | 183.5 | 183.5 | 183.7 | 0.2 | 0.4 | 0.4 | 0.6 |
| recipients | reading the file list | 40 | 183.2 | 184.3 | 184.5 | 0.2 | 0.2 | 0.8 | 0.8 |
| recipients | preparing the destination | 7 | 183.4 | 184.3 | 184.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | receiving | 40 | 353.1 | 354.9 | 372.5 | 17.6 | 169.4 | 171.4 | 188.7 |
| recipients | syncing | 10 | 352.6 | 355.6 | 355.7 | 0.1 | 0.2 | 0.2 | 0.2 |
| recipients | signing the receipt | 16 | 352.7 | 354.9 | 372.6 | 17.7 | 0.1 | 0.2 | 0.3 |
| recipients | **all** | 40 | 353.1 | 354.9 | 372.6 | 17.7 | 170.4 | 172.3 | 190.0 |
| holders | storing lots, from the first to the last | 385 | 170.5 | 173.4 | 178.8 | 5.4 | 151.8 | 162.5 | 169.5 |

### Single requests and jobs

| Who | What | Count | Typical | Slowest 1% | Slowest | Seconds in all, for each process |
|---|---|---|---|---|---|---|
| senders | connect | 5392 | 260ms | 610ms | 1.4s | 1423.8 |
| senders | connect, in vain | 185 | 790ms | 9.8s | 10s | 754.8 |
| senders | job upload.Admit | 1 | 240ms | 240ms | 240ms | 0.2 |
| senders | job upload.Certify | 1 | 610ms | 610ms | 610ms | 0.6 |
| senders | job upload.Encode | 335 | 45ms | 220ms | 240ms | 19.6 |
| senders | job upload.FetchRoster | 6 | 170ms | 240ms | 240ms | 1.1 |
| senders | job upload.Greet | 1 | 610ms | 610ms | 640ms | 0.6 |
| senders | job upload.Name | 1 | 1.2s | 1.2s | 1.3s | 1.3 |
| senders | job upload.Publish | 1 | 510ms | 510ms | 510ms | 0.5 |
| senders | one step of the engine | 336863 | 6µs | 550µs | 24ms | 14.8 |
| senders | ping | 12243 | 130ms | 2.9s | 22s | 2847.1 |
| senders | put a range | 108722 | 310ms | 3.5s | 32s | 54396.1 |
| senders | range whose connection ended | 210 | 1.9s | 36s | 38s | 1695.4 |
| recipients | connect | 63935 | 310ms | 860ms | 3.4s | 556.4 |
| recipients | connect, in vain | 6931 | 9.8s | 9.8s | 10s | 1667.5 |
| recipients | fetch a range | 4615522 | 430ms | 2.4s | 32s | 65262.3 |
| recipients | job download.Collect | 40 | 430ms | 730ms | 740ms | 0.4 |
| recipients | job download.Commit | 40 | 38ms | 96ms | 96ms | 0.0 |
| recipients | job download.Prepare | 40 | 27ms | 180ms | 180ms | 0.0 |
| recipients | job download.Search | 48 | 670ms | 2.4s | 2.5s | 1.1 |
| recipients | job download.Sign | 40 | 240ms | 470ms | 480ms | 0.2 |
| recipients | job download.Take | 778200 | 5.7ms | 140ms | 470ms | 255.8 |
| recipients | job rebuild.Fold | 34381 | 2.6ms | 35ms | 350ms | 4.5 |
| recipients | one step of the engine | 13969072 | 5.1µs | 840µs | 160ms | 15.6 |
| recipients | ping | 446816 | 130ms | 1.7s | 27s | 2649.9 |
| recipients | punch a hole | 29062 | 1.2s | 6.9s | 10s | 1296.4 |
| recipients | punch a hole, in vain | 8993 | 3.8s | 9.8s | 10s | 972.0 |
| recipients | range refused or taken back | 1326 | 310ms | 2.1s | 4.1s | 13.6 |
| recipients | range whose connection ended | 1286 | 3.5s | 30s | 32s | 201.0 |
| relays | connect | 239038 | 360ms | 1.1s | 3s | 56.8 |
| relays | connect, in vain | 500 | 9.8s | 9.8s | 10s | 1.6 |
| relays | fetch a range | 1002271 | 260ms | 1.9s | 22s | 164.7 |
| relays | job hold.Attest | 729 | 5.2ms | 25ms | 58ms | 0.0 |
| relays | job hold.Commit | 4211 | 3.4ms | 35ms | 160ms | 0.0 |
| relays | job hold.Measure | 86809 | 600µs | 5.7ms | 230ms | 0.0 |
| relays | job hold.Read | 6726683 | 58µs | 2ms | 510ms | 0.6 |
| relays | job hold.ReadHashes | 52400 | 9.3µs | 110µs | 63ms | 0.0 |
| relays | job hold.Survey | 336 | 220ms | 3.2s | 5.2s | 0.1 |
| relays | job hold.Write | 67524 | 1.7ms | 10ms | 240ms | 0.1 |
| relays | job rebuild.Fold | 15659 | 920µs | 11ms | 110ms | 0.0 |
| relays | one step of the engine | 26733874 | 5.1µs | 160µs | 480ms | 0.3 |
| relays | ping | 51088 | 170ms | 400ms | 3.6s | 3.7 |
| relays | range refused or taken back | 3087 | 260ms | 6.9s | 20s | 1.2 |
| relays | range whose connection ended | 137 | 2.7s | 7.3s | 7.3s | 0.2 |

### The users' time, until 90% of them had finished

| Who | Sending | Computing | On disk | Waiting | Waiting, by phase |
|---|---|---|---|---|---|
| senders | 94.9% | 0.2% | 0.2% | 4.8% | uploading 2.8%; collecting the relays' receipts 2.1% |
| recipients | 97.7% | 0.0% | 0.6% | 1.7% | receiving 1.3%; reading the file list 0.1%; reading the record 0.1%; starting 0.1% |

Each second counts as sending for the share of the line that it filled. The rest goes to the disk as far as the kernel held a thread up.
What remains is computing if the machine's cores were 90% busy, or the process worked beside an idle line, and else waiting.

### What was in use, in the same time

| While | Who | Uplink | Downlink | Line over 90% | Line under 5%: waiting for work | Cores | Waiting for a core | A thread on disk | Machine's cores | Connections: median | most |
|---|---|---|---|---|---|---|---|---|---|---|---|
| senders work | senders | 94.9% | 0.1% | 94.8% | 4.7% | 0.486 | 0.347 | 0.6% | 42% | 500 | 676 |
| senders work | reachable relays | 1.0% | 0.5% | 0.0% | 93.4% | 0.011 | 0.008 | 0.0% | 23% | 20 | 1088 |
| senders work | outbound-only relays | 1.0% | 0.2% | 0.0% | 92.5% | 0.009 | 0.006 | 0.0% | 23% | 16 | 406 |
| senders work | holders | 4.5% | 1.5% | 0.0% | 63.3% | 0.029 | 0.021 | 0.0% | 24% | 138 | 1088 |
| senders work | record nodes | 2.4% | 0.3% | 0.0% | 92.9% | 0.342 | 0.032 | 0.1% | 14% | 4414 | 4742 |
| recipients work | recipients | 1.5% | 97.8% | 94.8% | 0.3% | 0.796 | 0.999 | 19.7% | 61% | 492 | 519 |
| recipients work | reachable relays | 23.2% | 0.1% | 12.6% | 76.4% | 0.022 | 0.033 | 0.0% | 41% | 22 | 803 |
| recipients work | outbound-only relays | 5.8% | 0.1% | 6.8% | 86.7% | 0.013 | 0.016 | 0.0% | 37% | 16 | 346 |
| recipients work | holders | 66.6% | 0.1% | 51.0% | 3.2% | 0.059 | 0.087 | 0.0% | 43% | 87 | 803 |
| recipients work | record nodes | 10.1% | 0.4% | 0.0% | 24.5% | 0.567 | 0.042 | 0.7% | 17% | 4675 | 5114 |

### Why the last were last

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median |
|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.083 | 4.4 | 0.3 | 0.3 | 8.6 | waiting: uploading, +4.9 s | 210 | 1.23, 0.84 |
| recipients: host2020 | 0 | 1.146 | 1.2 | 0.9 | 11.6 | 10.4 | on disk, +11.3 s | 38 | 1.07, 1.04 |
| recipients: host2028 | 2 | 1.053 | 1.5 | 0.0 | 3.9 | 3.2 | on disk, +3.7 s | 34 | 1.04, 0.97 |
| recipients: host2043 | 2 | 1.044 | 1.1 | 0.0 | 1.6 | 4.3 | on disk, +1.3 s | 19 | 1.28, 1.22 |
| recipients: host2036 | 1 | 1.043 | 1.0 | 0.0 | 4.6 | 1.4 | on disk, +4.3 s | 31 | 1.03, 0.99 |
| recipients: the median, against its need | 0 | 1.028 | 2.1 | 0.0 | 0.2 | 2.1 | sending, +2.1 s | 24 | 0.89, 1.12 |

## Reading it

**The users were sending.** Their lines were full for 95 and 98% of the time. Computing and disks cost under 1%, and no call to a record node took over 1.3 s. So there is no work to take off anyone.
Of the 41 s beyond the limit:

| Seconds | Went to | Grows with the package? |
|---|---|---|
| 17.7 | the tail, of which one recipient alone has 15 | yes, on such a machine |
| 9.2 | the sender's idle line: under 1 s at the start, 4.5 waiting for the last copies, and 3.7 in the roll call, where two holders were silent and one was slow | no |
| 4.4 | the sender's further bytes: parity that no builder made, repeats and headers | partly |
| 6.6 | what the recipient at the 90% lost. For the median one it is 2.1 s of further bytes, and 2.1 of waiting, mostly for the first 3 s | partly |
| 3.2 | the lab, between the two | no |

**The last recipient had a slower machine.** The table blames its disk, and I believed that at first. But the same machine was last in the second run too, with an ordinary disk. Over both runs its host had withheld 1,267 s of CPU, against 87 s
for the median user. Its threads were probably held up on locks whose holders had lost their core. The table has had a column for that since. The next three had a little more of it than most (135 to 159 s), and lost 1 to 4 s to threads that were held up.
No recipient was last because of a fault: the last four had 19 to 38 ranges cut off, and the median one had 24.

## With half the bandwidth

The first run hides how near its edge it was. Half of the holders' time was spent with a line over 90% full. So the second run has `--load 2 --seed 2`, which halves the relays' lines. The network still has four times the uplink that the crowd wants, so the limit stays.

| | As above | Half the bandwidth |
|---|---|---|
| The whole; over the limit | 372.6 s; 1.12 | 494.4 s; **1.49** |
| The sender over its limit; its idle line at the end | 1.083; 8 s | 1.114; 13 s, nearly all before the roll call |
| Recipients over their limit: half, 90%, last | 1.028, 1.039, 1.146 | **1.398, 1.464, 1.851** |
| They had finished at | 353, 355, 373 s | 419, 430, 494 s |
| Their time: sending, computing, on disk, waiting for holders and the rest | 97.7, 0.0, 0.6, 1.7% | 72.8, 0.1, 2.3, **24.8%** |
| Fetching a range: typical, slowest 1%, slowest | 0.43, 2.4, 32 s | 0.43, 2.9, 83 s |
| What the crowd's bytes need on all 2,000 uplinks; on the 385 holders' | 21 s; 94 s | 41 s; **177 s** |
| The holders' uplink in use | 67% | 78% |
| The same for the median holder, from the slowest lines to the fastest: reachable | 97, 95, 92, 65% | 100, 97, 97, 86% |
| Outbound-only | 91, 87, 51, 25% | 97, 96, 66, 49% |
| For each recipient: connections made; holes tried | 1,600; 950 | **12,700; 3,600** |
| A range's mean length; seconds in a recipient's engine | 173 KB; 16 | 62 KB; 42 |
| Holders reported for refusing downloads; of those, sound | 26; 14 | 38; 30 |
| Lots copied by repair; lots on the holders that left | 329; 276 | 746; 243 |
| TLS handshakes that nodes served | 642,000 | 1,276,000 |

The reports are counted from the ends of the keepers' logs, so there may have been more.

## The hard cases, by what they cost

1. **A crowd that comes at once has only the upload's pool.** The pool is small, since the roll call must find every holder alive at once, and its size takes no account of the relays' lines. Here it had 23% of the network's uplink,
   so even a perfect fetcher would have needed 1.07 times the limit in the second run. **The small package makes this worse**: `placement.ForUpload` aims at 372 relays for it, and at 640 for 6 TB.
   By that ratio the true job meets the same edge at 1.7 times the load. A larger crowd meets it sooner, since no pool has over 768 relays. Only repair widens it later.
   A cure has to spread the work: a pool that is sized by the uplink that it gathers, or copies that are made while a crowd waits. [Cached copies](cached-copies.md) were tried on a small network, where the pool was nearly all relays.
2. **Within the pool, lots don't follow uplink.** A holder had 7 to 12 lots on average, whether its line was the slowest or ten times as fast. Half of the holders were on the two slowest lines, and held half of the lots with under a fifth of the pool's uplink.
   The fastest outbound-only holders stayed half idle. This is probably most of the way from 177 s to the 232 s of the median recipient. The even count is deliberate, so that an overstated uplink can't win twice; what it costs is now known.
3. **A starved recipient keeps opening connections.** It made 55 a second, eight times as many in all as one whose line was full. More flows gain nothing when the holders' lines are full, and each handshake takes more of those lines.
4. **Full holders are reported as refusing.** The sound ones among the reported mostly had lines that were 82 to 100% full. Each report orders copies from just those lines. Fast timers make this worse than it is, since a recipient's patience was 12 s and not 2 minutes.
5. **A send ends with 8 to 13 s of an idle line**, while the last copies are made and signed for. That is nothing to 6 TB, and most of the stretch of a send of a few minutes.

Control traffic delayed nobody. With timers ten times as fast, a record node took 0.3 cores during the send and 0.6 under the crowd, with 840 MB and about 4,500 connections, and sent 60 Mbit/s.
Relays served 308,000 calls to attach to a middle relay, 206,000 to dial back, 62,000 for the clock and 34,000 announcements.

## What stands in the way

With room on the holders' lines, the rest is about 2.5% of further bytes for the sender, about 1% for a recipient, and some fixed seconds. Without that room it is placement, and the row "what the crowd's bytes need" shows it.

Not measured: lots of the true size on relays whose disks must seek, users with spinning disks or folders of frames, other deliveries beside this one, and anything that takes hours to show.

## How the lab measures, and what I tried

- **Requests are timed in a build of their own.** From outside, a request can't be told from its connection. A counter in the scheduler would have been in every user's program, and would have missed jobs and dials.
  With the tag `timed`, a wrapper stands between each machine and its host, and pairs frames with their answers. The product has one line for it. I did not measure what the wrapper costs.
- **A second of a user's time is split by its line first.** Threads overlap, so adding up CPU, disk and network gives over 100%. A recipient had a thread held up at a fifth of the looks, and lost 0.6% by it. The table shows both.
- **I sized the rehearsal wrongly.** With 40 relays on a machine of four cores, the send took 1.54 times its limit, and the relays waited for a core thirteen times as long as they ran. In the runs above they waited 0.7 to 2 times as long.
