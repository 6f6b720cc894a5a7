# Where the time goes in the main job, a second time

**With half the relays' bandwidth, the job fell from 1.49 to 1.26 times its limit, and the median recipient from 1.40 to 1.03. The plain job rose from 1.12 to 1.42.**
In both runs the last recipients were on virtual machines whose hosts withheld up to half of their CPU. The sender is slower than before in both.

## The method

The [question](pool-by-uplink.md#the-question-for-many-machines) was what the wider pool gains, and what the other changes since [the first table](where-the-time-goes.md) cost. Those include stripes of 80+16, format 3, calmer keepers and measured lines.
The product is commit 76447cb3. The job, the 150 machines' sizes and the commands are as in the first table, so the package is again 20 GB and churn is ten times as fast. The machines are other ones.

A model ran and read both runs, once each. Old and new were not run in turns, so no difference below belongs to one change alone. Every download had the right bytes, and the checker found no broken promise.

| | Plain: before | now | Half the bandwidth: before | now |
|---|---|---|---|---|
| The whole, s; over the limit | 373; 1.12 | 471; **1.42** | 494; 1.49 | 417; **1.26** |
| The same until 90% had finished | 355; 1.07 | 385; 1.16 | 430; 1.30 | 381; 1.15 |
| The sender over its limit | 1.083 | 1.128 | 1.114 | 1.137 |
| Recipients: half | 1.028 | 1.050 | 1.398 | 1.030 |
| 90%; last | 1.039; 1.146 | 1.178; 1.698 | 1.464; 1.851 | 1.148; 1.365 |
| Recipients that lost under a tenth of their CPU to the host: how many; median; last | | 13; 1.035; 1.055 | | 23; 1.027; 1.057 |
| The recipients' time spent waiting | 1.7% | 4.1% | 24.8% | 2.5% |
| Holders; what the crowd's bytes need on their uplinks | 385; 94 s | 395; 97 s | 385; 177 s | 771; 81 s |
| Their uplink in use | 67% | 59% | 78% | 50% |
| Connections made by each recipient | 1,600 | 1,480 | 12,700 | 1,790 |
| Sound holders that were reported for refusing downloads | 14 | 0 | 30 | 0 |
| Lots copied by repair | 329 | 264 | 746 | 165 |
| The sender's idle line at its end, s | 8 | 12 | 13 | 11 |
| CPU-seconds: the sender; the median recipient | 86; 131 | 157; 154 | 111; 189 | 147; 149 |
| One core of the median machine encrypted and hashed, MB/s | 1,440 | 1,103 | 1,470 | 1,081 |
| What a record node sent under the crowd, Mbit/s | 60 | 10 | | 10 |

## Reading it

**The holders no longer limit the crowd.** With half the bandwidth its bytes need half of the limit on their lines. The storm of connections is gone, and the ends of the keepers' logs show no false report. The plain job keeps its pool of under 400.

**The tail is the machines'.** A recipient's stretch follows the share of CPU that its host withheld, with a correlation of 0.81 in the plain run and 0.89 in the other. Every recipient over 1.15 had lost a quarter or more, and the last one 56%.
Plain TCP, just before, filled only 60% of one recipient's line and 90% of the sender's, where it had filled 76% and 98%.
So the plain run shows no regression of the recipients' protocol, and it can't rule out a small one: those on quiet machines had 1.035, against 1.028. That needs old and new in turns on the same machines, which [the third table](where-the-time-goes-3.md) has.

**The sender lost 7 s and 4 s.** In the plain run 1.7 s more went to further bytes, and the rest to waiting. It still ends with 11 or 12 s of an idle line, which is half of all that it loses.
Twice the holders did not lengthen that end in this one run, though they [did in the model](pool-by-uplink.md#a-wide-pool-is-dear-for-the-sender). The wide pool did cost bytes: 9.4 s of them, against 6.1 s with the narrow one.

**The sender's CPU rose by a third to four fifths.** The cores were a quarter slower, which explains a rise of a third. Its encoding took 44 and 54 s of wall time, against 20 s, which fits 16 parity pieces in a row in place of 6.
Its engine took 34 s, against 15. I did not profile either. Computing cost it 2.5 s in one run and 0.3 s in the other.

**Two things that I did not follow up.** In the plain run 129 of the reachable holders had 80 Mbit/s, against 63 before, and fewer had fast lines. The placer takes its norms from a sample of 64 relays, which may be the cause.
And about a hundred relays ran a test upload in each run, though all had declared their true lines. Some of them then counted for less.

## What stands in the way

- The end of a send: 11 or 12 s in which the line is idle, in both runs.
- A recipient at 1 Gbit/s needs 0.9 cores, and these machines' tunnels as much again. One that loses a third of its four cores falls behind.
- A crowd that wants more than 768 relays can carry; see [the pool](pool-by-uplink.md#what-stands-in-the-way).

As before, nothing here measures lots of the true size, other deliveries beside this one, or anything that takes hours.

## The plain job

### Time and limit

| Who | Count | Failed | Took, s: half | 90% | last | Limit, s | Over the limit: half | 90% | last | The line needs | The disk | The cores | Plain TCP fills |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| senders | 1 | 0 | 186.9 | 186.9 | 186.9 | 165.7 | 1.128 | 1.128 | 1.128 | 165.7 | 5.5 | 3.2 | 90% |
| recipients | 40 | 0 | 174.0 | 195.3 | 281.4 | 165.7 | 1.050 | 1.178 | 1.698 | 165.7 | 40.8 | 4.4 | 97% |

The whole of `main-job` took **470.9 s, and the limit is 331.5 s: 1.42 times**. It met 262 faults on 150 machines.
A user's limit is the longest of what its package needs on its line, on its machine's disk and on its cores; the table has the medians.
The whole's limit has each recipient begin at its sender's limit, or when it is due.
It leaves the relays out. What the recipients want takes 20.7 s on the uplinks of all 2000, and 97.4 s on those of the 395 holders.
Just before, in MB/s, the machines wrote 412 (223 to 1087) and read 1899 (714 to 4488), and one core encrypted and hashed 1103 (495 to 1565).

### Phases

| Who | Phase | Seen in | Finished at, s: half | 90% | last | Tail | Lasted, s: half | 90% | longest |
|---|---|---|---|---|---|---|---|---|---|
| senders | starting | 1 | 0.3 | 0.3 | 0.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | scanning | 1 | 0.5 | 0.5 | 0.5 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | asking the network for room | 1 | 0.7 | 0.7 | 0.7 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | uploading | 1 | 180.2 | 180.2 | 180.2 | 0.0 | 179.5 | 179.5 | 179.5 |
| senders | collecting the relays' receipts | 1 | 186.8 | 186.8 | 186.8 | 0.0 | 6.6 | 6.6 | 6.6 |
| senders | **all** | 1 | 186.9 | 186.9 | 186.9 | 0.0 | 186.9 | 186.9 | 186.9 |
| recipients | starting | 40 | 189.8 | 189.9 | 190.0 | 0.1 | 0.2 | 0.2 | 0.3 |
| recipients | reading the record | 13 | 190.5 | 190.6 | 190.7 | 0.0 | 0.6 | 0.7 | 0.7 |
| recipients | reading the file list | 40 | 190.2 | 191.5 | 191.8 | 0.3 | 0.4 | 1.0 | 1.2 |
| recipients | preparing the destination | 14 | 190.2 | 191.5 | 191.8 | 0.3 | 0.2 | 0.2 | 0.2 |
| recipients | receiving | 40 | 363.4 | 384.5 | 470.5 | 85.9 | 172.1 | 193.4 | 279.9 |
| recipients | syncing | 8 | 363.7 | 391.0 | 391.0 | 0.0 | 0.1 | 0.2 | 0.2 |
| recipients | signing the receipt | 14 | 364.1 | 384.7 | 470.8 | 86.0 | 0.1 | 0.3 | 0.9 |
| recipients | **all** | 40 | 363.5 | 384.8 | 470.9 | 86.0 | 174.0 | 195.3 | 281.4 |
| holders | storing lots, from the first to the last | 395 | 175.2 | 178.6 | 186.1 | 7.5 | 160.9 | 167.4 | 176.5 |

### Single requests and jobs

| Who | What | Count | Typical | Slowest 1% | Slowest | Seconds in all, for each process |
|---|---|---|---|---|---|---|
| senders | connect | 8343 | 220ms | 560ms | 1.4s | 1994.9 |
| senders | connect, in vain | 222 | 1.2s | 9.8s | 10s | 838.6 |
| senders | job upload.Admit | 1 | 200ms | 200ms | 200ms | 0.2 |
| senders | job upload.Certify | 1 | 640ms | 640ms | 640ms | 0.6 |
| senders | job upload.Encode | 328 | 150ms | 360ms | 420ms | 53.6 |
| senders | job upload.FetchRoster | 7 | 220ms | 310ms | 310ms | 1.3 |
| senders | job upload.Greet | 1 | 240ms | 240ms | 240ms | 0.2 |
| senders | job upload.Name | 1 | 770ms | 770ms | 770ms | 0.8 |
| senders | job upload.Publish | 1 | 100ms | 100ms | 100ms | 0.1 |
| senders | one step of the engine | 463615 | 6µs | 920µs | 140ms | 34.5 |
| senders | ping | 34694 | 140ms | 860ms | 28s | 6395.7 |
| senders | put a range | 141793 | 280ms | 1.9s | 30s | 53864.0 |
| senders | range whose connection ended | 162 | 610ms | 30s | 30s | 388.5 |
| recipients | connect | 59028 | 330ms | 1s | 3.4s | 559.8 |
| recipients | connect, in vain | 2943 | 9.8s | 9.8s | 10s | 628.1 |
| recipients | fetch a range | 5412129 | 430ms | 2.4s | 32s | 75097.6 |
| recipients | job download.Collect | 40 | 400ms | 560ms | 580ms | 0.4 |
| recipients | job download.Commit | 40 | 45ms | 150ms | 150ms | 0.1 |
| recipients | job download.Prepare | 40 | 42ms | 170ms | 170ms | 0.1 |
| recipients | job download.Report | 28545 | 7.2µs | 89µs | 50ms | 0.0 |
| recipients | job download.Search | 40 | 560ms | 860ms | 860ms | 0.6 |
| recipients | job download.Sign | 40 | 120ms | 940ms | 940ms | 0.2 |
| recipients | job download.Take | 981520 | 5.7ms | 180ms | 800ms | 472.9 |
| recipients | job rebuild.Fold | 20050 | 8ms | 64ms | 210ms | 6.0 |
| recipients | one step of the engine | 15164377 | 5.5µs | 1.3ms | 250ms | 28.7 |
| recipients | ping | 925258 | 170ms | 1.3s | 30s | 5451.3 |
| recipients | punch a hole | 21277 | 1.2s | 5.8s | 9.9s | 879.2 |
| recipients | punch a hole, in vain | 1800 | 2.7s | 9.8s | 10s | 174.0 |
| recipients | range refused or taken back | 905 | 330ms | 2.4s | 8.8s | 10.5 |
| recipients | range whose connection ended | 1280 | 3.5s | 30s | 32s | 107.9 |
| relays | connect | 324074 | 430ms | 1.3s | 4.8s | 81.7 |
| relays | connect, in vain | 2425 | 560ms | 9.8s | 10s | 2.8 |
| relays | fetch a range | 1196106 | 260ms | 2.2s | 28s | 217.9 |
| relays | job hold.Allot | 5914 | 20µs | 180µs | 91ms | 0.0 |
| relays | job hold.Attest | 818 | 770µs | 38ms | 74ms | 0.0 |
| relays | job hold.Commit | 5801 | 4.4ms | 91ms | 520ms | 0.0 |
| relays | job hold.Measure | 103455 | 500µs | 19ms | 740ms | 0.1 |
| relays | job hold.Read | 6872190 | 63µs | 4ms | 370ms | 1.0 |
| relays | job hold.ReadHashes | 67799 | 10µs | 140µs | 76ms | 0.0 |
| relays | job hold.Survey | 273 | 360ms | 3.5s | 3.7s | 0.1 |
| relays | job hold.Write | 89354 | 1.4ms | 23ms | 260ms | 0.1 |
| relays | job rebuild.Fold | 22101 | 1.5ms | 27ms | 300ms | 0.0 |
| relays | one step of the engine | 30040031 | 5.5µs | 180µs | 560ms | 0.4 |
| relays | ping | 139220 | 120ms | 400ms | 16s | 9.5 |
| relays | range refused or taken back | 2661 | 220ms | 5.8s | 13s | 0.9 |
| relays | range whose connection ended | 4959 | 38ms | 5.8s | 10s | 0.6 |

### The users' time, until 90% of them had finished

| Who | Sending | Computing | On disk | Waiting | Waiting, by phase |
|---|---|---|---|---|---|
| senders | 92.0% | 0.2% | 0.2% | 7.6% | uploading 4.1%; collecting the relays' receipts 3.5% |
| recipients | 93.2% | 0.3% | 2.4% | 4.1% | receiving 3.7%; reading the file list 0.2%; reading the record 0.1%; starting 0.1% |

Each second counts as sending for the share of the line that it filled. The rest goes to the disk as far as the kernel held a thread up.
What remains is computing if the machine's cores were 90% busy, or the process worked beside an idle line, and else waiting.

### What was in use, in the same time

| While | Who | Uplink | Downlink | Line over 90% | Line under 5%: waiting for work | Cores | Waiting for a core | A thread on disk | Machine's cores | Connections: median | most |
|---|---|---|---|---|---|---|---|---|---|---|---|
| senders work | senders | 92.0% | 0.1% | 91.1% | 6.3% | 0.847 | 1.547 | 0.4% | 64% | 501 | 678 |
| senders work | reachable relays | 1.0% | 0.5% | 0.0% | 92.4% | 0.013 | 0.022 | 0.0% | 34% | 22 | 1217 |
| senders work | outbound-only relays | 1.1% | 0.2% | 0.1% | 92.4% | 0.010 | 0.017 | 0.0% | 33% | 16 | 581 |
| senders work | holders | 5.0% | 1.6% | 0.1% | 61.5% | 0.038 | 0.058 | 0.1% | 36% | 148 | 1217 |
| senders work | record nodes | 0.9% | 0.3% | 0.0% | 100.0% | 0.295 | 0.045 | 0.1% | 12% | 4108 | 4951 |
| recipients work | recipients | 1.5% | 93.2% | 79.4% | 0.4% | 0.872 | 1.628 | 25.1% | 71% | 497 | 539 |
| recipients work | reachable relays | 17.4% | 0.1% | 9.7% | 72.9% | 0.020 | 0.057 | 0.0% | 48% | 23 | 843 |
| recipients work | outbound-only relays | 7.3% | 0.0% | 4.6% | 89.9% | 0.013 | 0.034 | 0.0% | 47% | 16 | 284 |
| recipients work | holders | 58.5% | 0.1% | 36.5% | 4.8% | 0.062 | 0.159 | 0.1% | 52% | 78 | 843 |
| recipients work | record nodes | 1.0% | 0.3% | 0.0% | 100.0% | 0.338 | 0.066 | 0.6% | 18% | 4289 | 4985 |

### Why the last were last

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host |
|---|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.128 | 6.1 | 0.3 | 0.3 | 14.2 | waiting: uploading, +7.6 s | 162 | 1.40, 1.08 | 12% |
| recipients: host2011 | 0 | 1.698 | 1.3 | 0.7 | 49.3 | 64.1 | waiting: receiving, +60.2 s | 50 | 0.52, 0.91 | 56% |
| recipients: host2040 | 2 | 1.259 | 1.3 | 2.9 | 18.9 | 19.5 | on disk, +16.1 s | 53 | 0.90, 1.07 | 43% |
| recipients: host2012 | 1 | 1.217 | 1.1 | 1.1 | 14.0 | 19.4 | waiting: receiving, +15.3 s | 35 | 0.80, 1.02 | 42% |
| recipients: host2036 | 1 | 1.184 | 1.1 | 1.6 | 14.5 | 13.1 | on disk, +11.6 s | 31 | 0.85, 0.96 | 32% |
| recipients: the median, against its need | 0 | 1.050 | 1.3 | 0.2 | 2.8 | 3.8 | waiting: receiving, +3.6 s | 22 | 0.92, 1.00 | 5% |

## With half the bandwidth

### Time and limit

| Who | Count | Failed | Took, s: half | 90% | last | Limit, s | Over the limit: half | 90% | last | The line needs | The disk | The cores | Plain TCP fills |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| senders | 1 | 0 | 188.5 | 188.5 | 188.5 | 165.7 | 1.137 | 1.137 | 1.137 | 165.7 | 5.1 | 3.9 | not tried |
| recipients | 40 | 0 | 170.7 | 190.2 | 226.3 | 165.7 | 1.030 | 1.148 | 1.365 | 165.7 | 57.9 | 4.4 | not tried |

The whole of `main-job` took **417.0 s, and the limit is 331.5 s: 1.26 times**. It met 232 faults on 150 machines.
A user's limit is the longest of what its package needs on its line, on its machine's disk and on its cores; the table has the medians.
The whole's limit has each recipient begin at its sender's limit, or when it is due.
It leaves the relays out. What the recipients want takes 41.4 s on the uplinks of all 2000, and 80.9 s on those of the 771 holders.
Just before, in MB/s, the machines wrote 341 (200 to 556) and read 3069 (1259 to 5023), and one core encrypted and hashed 1081 (538 to 1695).

### Phases

| Who | Phase | Seen in | Finished at, s: half | 90% | last | Tail | Lasted, s: half | 90% | longest |
|---|---|---|---|---|---|---|---|---|---|
| senders | starting | 1 | 0.3 | 0.3 | 0.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | scanning | 1 | 0.5 | 0.5 | 0.5 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | asking the network for room | 1 | 0.7 | 0.7 | 0.7 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | uploading | 1 | 187.9 | 187.9 | 187.9 | 0.0 | 187.2 | 187.2 | 187.2 |
| senders | collecting the relays' receipts | 1 | 188.5 | 188.5 | 188.5 | 0.0 | 0.6 | 0.6 | 0.6 |
| senders | **all** | 1 | 188.5 | 188.5 | 188.5 | 0.0 | 188.5 | 188.5 | 188.5 |
| recipients | starting | 40 | 191.0 | 191.1 | 191.1 | 0.0 | 0.2 | 0.2 | 0.3 |
| recipients | reading the record | 13 | 191.5 | 191.7 | 191.8 | 0.1 | 0.4 | 0.6 | 0.7 |
| recipients | reading the file list | 39 | 191.7 | 191.9 | 192.1 | 0.2 | 0.4 | 0.8 | 1.0 |
| recipients | preparing the destination | 4 | 191.6 | 191.9 | 191.9 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | receiving | 40 | 361.3 | 380.3 | 416.8 | 36.6 | 169.6 | 188.3 | 225.0 |
| recipients | syncing | 8 | 361.5 | 416.9 | 416.9 | 0.0 | 0.1 | 0.2 | 0.2 |
| recipients | signing the receipt | 8 | 369.2 | 400.2 | 400.2 | 0.0 | 0.1 | 0.8 | 0.8 |
| recipients | **all** | 40 | 361.5 | 381.0 | 417.0 | 36.0 | 170.7 | 190.2 | 226.3 |
| holders | storing lots, from the first to the last | 771 | 165.3 | 179.7 | 187.8 | 8.1 | 75.3 | 84.2 | 175.5 |

### Single requests and jobs

| Who | What | Count | Typical | Slowest 1% | Slowest | Seconds in all, for each process |
|---|---|---|---|---|---|---|
| senders | connect | 10004 | 260ms | 610ms | 1.8s | 2683.2 |
| senders | connect, in vain | 332 | 260ms | 9.8s | 10s | 732.1 |
| senders | job upload.Admit | 1 | 110ms | 110ms | 110ms | 0.1 |
| senders | job upload.Certify | 1 | 730ms | 730ms | 750ms | 0.7 |
| senders | job upload.Encode | 333 | 130ms | 280ms | 340ms | 43.7 |
| senders | job upload.FetchRoster | 7 | 180ms | 330ms | 330ms | 1.2 |
| senders | job upload.Greet | 1 | 650ms | 650ms | 650ms | 0.6 |
| senders | job upload.Name | 1 | 730ms | 730ms | 750ms | 0.7 |
| senders | job upload.Publish | 1 | 670ms | 670ms | 700ms | 0.7 |
| senders | one step of the engine | 441865 | 6µs | 1ms | 91ms | 33.8 |
| senders | ping | 20090 | 150ms | 1s | 7.6s | 4017.1 |
| senders | put a range | 137070 | 310ms | 1.7s | 11s | 54057.5 |
| senders | range whose connection ended | 189 | 560ms | 9.7s | 9.7s | 294.1 |
| recipients | connect | 71453 | 360ms | 1.2s | 5.7s | 718.6 |
| recipients | connect, in vain | 6698 | 9.8s | 9.8s | 10s | 1495.2 |
| recipients | fetch a range | 4882148 | 430ms | 2.1s | 35s | 67465.3 |
| recipients | job download.Collect | 40 | 280ms | 940ms | 970ms | 0.4 |
| recipients | job download.Commit | 40 | 38ms | 170ms | 170ms | 0.0 |
| recipients | job download.Prepare | 40 | 35ms | 160ms | 160ms | 0.1 |
| recipients | job download.Search | 40 | 610ms | 1.6s | 1.6s | 0.7 |
| recipients | job download.Sign | 40 | 91ms | 930ms | 930ms | 0.2 |
| recipients | job download.Take | 981520 | 7.4ms | 200ms | 700ms | 577.5 |
| recipients | job rebuild.Fold | 21581 | 4.8ms | 59ms | 190ms | 5.4 |
| recipients | one step of the engine | 14133132 | 5.1µs | 1.5ms | 150ms | 29.1 |
| recipients | ping | 742912 | 180ms | 1.2s | 35s | 4591.7 |
| recipients | punch a hole | 37748 | 1.3s | 6.9s | 10s | 1713.2 |
| recipients | punch a hole, in vain | 3305 | 3.8s | 9.8s | 10s | 375.8 |
| recipients | range refused or taken back | 266 | 330ms | 2.1s | 8s | 3.2 |
| recipients | range whose connection ended | 1059 | 3.2s | 30s | 32s | 79.1 |
| relays | connect | 315673 | 430ms | 1.3s | 4.7s | 80.5 |
| relays | connect, in vain | 790 | 670ms | 9.8s | 10s | 1.1 |
| relays | fetch a range | 1308639 | 280ms | 2.4s | 13s | 301.9 |
| relays | job build.Check | 242 | 7.4ms | 45ms | 68ms | 0.0 |
| relays | job hold.Allot | 5734 | 20µs | 250µs | 67ms | 0.0 |
| relays | job hold.Attest | 1483 | 1.8ms | 38ms | 230ms | 0.0 |
| relays | job hold.Commit | 5685 | 4.4ms | 70ms | 260ms | 0.0 |
| relays | job hold.Measure | 157582 | 390µs | 9.6ms | 220ms | 0.1 |
| relays | job hold.Read | 6415952 | 75µs | 4ms | 930ms | 1.0 |
| relays | job hold.Survey | 173 | 310ms | 1.9s | 3.2s | 0.0 |
| relays | job hold.Write | 87385 | 1.8ms | 21ms | 280ms | 0.1 |
| relays | job rebuild.Fold | 19387 | 1.5ms | 35ms | 310ms | 0.0 |
| relays | one step of the engine | 28937500 | 6.6µs | 190µs | 440ms | 0.4 |
| relays | ping | 120152 | 120ms | 360ms | 3.8s | 8.2 |
| relays | range refused or taken back | 922 | 1.9s | 6.3s | 11s | 0.9 |
| relays | range whose connection ended | 3227 | 120ms | 6.9s | 7.9s | 0.8 |

### The users' time, until 90% of them had finished

| Who | Sending | Computing | On disk | Waiting | Waiting, by phase |
|---|---|---|---|---|---|
| senders | 92.9% | 1.3% | 0.1% | 5.6% | uploading 5.4%; collecting the relays' receipts 0.3% |
| recipients | 94.8% | 0.5% | 2.3% | 2.5% | receiving 2.1%; reading the file list 0.2%; reading the record 0.1%; starting 0.1% |

Each second counts as sending for the share of the line that it filled. The rest goes to the disk as far as the kernel held a thread up.
What remains is computing if the machine's cores were 90% busy, or the process worked beside an idle line, and else waiting.

### What was in use, in the same time

| While | Who | Uplink | Downlink | Line over 90% | Line under 5%: waiting for work | Cores | Waiting for a core | A thread on disk | Machine's cores | Connections: median | most |
|---|---|---|---|---|---|---|---|---|---|---|---|
| senders work | senders | 92.9% | 0.2% | 91.8% | 5.5% | 0.784 | 1.191 | 0.2% | 60% | 495 | 677 |
| senders work | reachable relays | 2.1% | 1.0% | 0.0% | 89.5% | 0.014 | 0.020 | 0.0% | 33% | 22 | 1215 |
| senders work | outbound-only relays | 2.0% | 0.4% | 0.1% | 91.1% | 0.010 | 0.015 | 0.0% | 33% | 16 | 434 |
| senders work | holders | 4.0% | 1.3% | 0.1% | 75.0% | 0.023 | 0.033 | 0.1% | 35% | 63 | 1215 |
| senders work | record nodes | 0.8% | 0.3% | 0.0% | 100.0% | 0.304 | 0.043 | 0.1% | 11% | 4169 | 4871 |
| recipients work | recipients | 2.2% | 94.9% | 84.6% | 0.3% | 0.876 | 1.831 | 29.2% | 73% | 496 | 517 |
| recipients work | reachable relays | 38.7% | 0.1% | 10.5% | 51.2% | 0.022 | 0.058 | 0.0% | 50% | 33 | 780 |
| recipients work | outbound-only relays | 13.1% | 0.0% | 5.5% | 76.5% | 0.013 | 0.032 | 0.0% | 48% | 16 | 308 |
| recipients work | holders | 50.2% | 0.1% | 20.6% | 7.2% | 0.036 | 0.093 | 0.1% | 52% | 47 | 780 |
| recipients work | record nodes | 1.0% | 0.3% | 0.0% | 100.0% | 0.321 | 0.037 | 0.3% | 11% | 4331 | 5219 |

### Why the last were last

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host |
|---|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.137 | 9.4 | 2.5 | 0.2 | 10.6 | waiting: uploading, +10.1 s | 189 | 1.19, 1.05 | 6% |
| recipients: host2012 | 1 | 1.365 | 1.5 | 10.1 | 27.5 | 21.3 | on disk, +26.9 s | 48 | 1.02, 0.92 | 50% |
| recipients: host2016 | 2 | 1.264 | 1.5 | 5.0 | 23.3 | 13.8 | on disk, +22.7 s | 35 | 0.82, 0.91 | 41% |
| recipients: host2009 | 1 | 1.232 | 1.5 | 6.7 | 18.9 | 11.2 | on disk, +18.3 s | 32 | 1.15, 1.07 | 33% |
| recipients: host2019 | 2 | 1.173 | 1.9 | 0.2 | 11.0 | 15.3 | waiting: receiving, +12.1 s | 40 | 1.38, 1.44 | 33% |
| recipients: the median, against its need | 2 | 1.030 | 1.5 | 0.0 | 0.6 | 2.7 | waiting: receiving, +1.8 s | 31 | 0.99, 1.00 | 7% |
