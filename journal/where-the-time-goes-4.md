# Where the time goes in the main job, a fourth time

**The work on the sender did not make the main job quicker.** Its stretch is 1.101, and the release bb3da490 had 1.104 on the same machines. It still sends 3.0% too much, and is idle for 6.5 s at the end.
The whole took 1.55 times its limit with both programs, because one recipient's machine was slow on its disk. Until 90% had finished it took 1.10 times.

## The question

Placement, admission and the shapes of small networks have changed since [the third table](where-the-time-goes-3.md). What did that cost the main job, and where do the sender's last seconds and further bytes go now?
One machine can't carry 40 recipients at 1 Gbit/s and 2,000 relays, so this takes the same 150 machines as before.

A second question needs one machine of 32 cores: what holds a send at 10 Gbit/s to a third of its line?
That machine left a third: with three copies its relays and the lab fill all its other cores, so what does the sender reach when the relays have machines of their own? That takes 8 cores for each user, and 16 machines for the 32 relays.
A fourth needs true timers and 440 GB of disk, and so 78 machines [as before](long-on-real-machines.md): do the sends and receives of `long` meet 1.015 and 1.01 now?

## The method

The job and the machines' sizes are as in [the third table](where-the-time-goes-3.md#the-method), so the package is **20 GB, not 6 TB**, and churn is ten times as fast. A model ran and read three runs with seed 1, once each.
The first came before the work. The other two ran in turns on other machines, while `long` ran on 78 further ones. Every download had the right bytes, and the checker found no broken promise.

| | 787c35a3, before | 90f92361, after | bb3da490, on the same machines |
|---|---|---|---|
| The whole, s; over the limit | 393; 1.19 | 514; **1.55** | 512; 1.55 |
| The sender's stretch; the goal is 1.04 | 1.126 | **1.101** | 1.104 |
| Its further bytes; the goal is 1% | 3.3% | **3.0%** | 2.8% |
| Its idle seconds: start; middle; end, where the goal is 2 | 2.0; 4.1; 7.6 | 1.6; 1.2; **6.5** | 1.8; 2.6; 5.8 |
| Its CPU withheld | 24% | 3% | 8% |
| Rows whose parity relays built, of 307 | 261 | 263 | 262 |
| Relays' dials for pieces | 289,000 | 164,000 | not counted |
| Recipients: half; 90%; last | 1.021; 1.032; 1.226 | 1.021; 1.068; 1.983 | 1.019; 1.032; 1.970 |
| Peak memory of a client, MB | 437 | 455 | 443 |

**The fixes to placement and admission cost the main job nothing that these runs can show.** The recipient at the 90% was worse with the new program, in this one pair. The four last had lost 5 to 42% of their CPU, and waited for their disks.

## What stands in the way

| Seconds beyond the limit | Went to | The measurement |
|---|---|---|
| 151 | the tail | The same machine was last with both programs, with about 90 s on its disk. The next lost 42% of its CPU |
| 11 | what the recipient at the 90% lost | The median one lost 3.4 s |
| 11 | the sender's idle line | 6.5 s are at the end. [The last rows spread, and a holder fails every 8 s or so](tail-and-rush.md#the-idle-end) |
| 5.5 | the sender's further bytes | see below |
| 4 | the lab, between the two | |

**The model's gain in bytes did not come true.** It has 1.3% after [the new rules for builders](further-bytes.md), with the sender putting the parity of 8 rows. Here relays built as many rows as before, and the sender encoded 338 rows for 307.
So it probably gave the further rows to builders, and then raced or replaced them. Real builders are slower than the model's, and I did not find why. The next step is to log each row that the sender takes back, with its reason.

At the true size the start and the end are a five-thousandth of the send. Only the further bytes and the middle grow with the package.

## `long`

It ran once with commit 90f92361, [as before](long-on-real-machines.md#the-method). All 44 transfers ended with the right bytes, and the checker found no broken promise in 79 commands.

| Median, worst | Now | The last run | Goal |
|---|---|---|---|
| 8 sends of half an hour | **1.026, 1.048** | 1.038, 1.151 | 1.015 |
| 27 receives of half an hour | 1.008, **1.035** | 1.017, 1.141 | 1.01 |
| CPU withheld from the median sender; recipient | 1%; 4% | 8 or 9% | |

The machines were quieter, so this is no comparison of the programs. No send met its goal. The receive at the 90% had 1.013.

**The sends' miss is bytes, not idle time.** The median sender lost 35 s to what its line carried beyond the package, and 11 s to waiting. Only 0.8% of the package, or 14 s, went through its sockets.
The other 20 s are probably TCP's own: packets that are not full, repeats and acknowledgements, on lines of 12 to 52 Mbit/s. I did not tell those apart. The worst send was also idle for 34 s in its middle, and the worst receive waited for 46 s with 8% of its CPU withheld. I traced neither.

## The table

This is the lab's output for commit 90f92361, without the nodes' counters.

### Time and limit

| Who | Count | Failed | Took, s: half | 90% | last | Limit, s | Over the limit: half | 90% | last | The line needs | The disk | The cores | Plain TCP fills |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| senders | 1 | 0 | 182.5 | 182.5 | 182.5 | 165.7 | 1.101 | 1.101 | 1.101 | 165.7 | 5.4 | 4.8 | not tried |
| recipients | 40 | 0 | 169.2 | 176.9 | 328.7 | 165.7 | 1.021 | 1.068 | 1.983 | 165.7 | 75.8 | 5.9 | not tried |

The whole of `main-job` took **514.4 s, and the limit is 331.5 s: 1.55 times**. It met 285 faults on 150 machines.
A user's limit is the longest of what its package needs on its line, on its machine's disk and on its cores; the table has the medians.
The whole's limit has each recipient begin at its sender's limit, or when it is due.
It leaves the relays out. What the recipients want takes 20.7 s on the uplinks of all 2000, and 66.8 s on those of the 432 holders.
Just before, in MB/s, the machines wrote 276 (169 to 392) and read 3196 (861 to 4159), and one core encrypted and hashed 898 (434 to 1211).

### Phases

| Who | Phase | Seen in | Finished at, s: half | 90% | last | Tail | Lasted, s: half | 90% | longest |
|---|---|---|---|---|---|---|---|---|---|
| senders | starting | 1 | 0.3 | 0.3 | 0.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | scanning | 1 | 0.7 | 0.7 | 0.7 | 0.0 | 0.4 | 0.4 | 0.4 |
| senders | asking the network for room | 1 | 0.9 | 0.9 | 0.9 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | uploading | 1 | 181.9 | 181.9 | 181.9 | 0.0 | 181.0 | 181.0 | 181.0 |
| senders | collecting the relays' receipts | 1 | 182.4 | 182.4 | 182.4 | 0.0 | 0.5 | 0.5 | 0.5 |
| senders | **all** | 1 | 182.5 | 182.5 | 182.5 | 0.0 | 182.5 | 182.5 | 182.5 |
| recipients | starting | 40 | 186.0 | 186.1 | 186.2 | 0.1 | 0.2 | 0.2 | 0.3 |
| recipients | reading the record | 14 | 186.5 | 186.7 | 186.8 | 0.1 | 0.4 | 0.6 | 0.6 |
| recipients | reading the file list | 39 | 186.6 | 186.9 | 187.5 | 0.6 | 0.4 | 0.7 | 1.4 |
| recipients | receiving | 40 | 354.8 | 362.6 | 514.3 | 151.7 | 168.1 | 175.7 | 327.0 |
| recipients | preparing the destination | 8 | 186.9 | 187.3 | 187.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | signing the receipt | 11 | 355.1 | 362.7 | 381.0 | 18.3 | 0.1 | 0.2 | 0.2 |
| recipients | syncing | 5 | 356.5 | 439.5 | 439.5 | 0.0 | 0.2 | 0.4 | 0.4 |
| recipients | **all** | 40 | 355.0 | 362.8 | 514.4 | 151.6 | 169.2 | 176.9 | 328.7 |
| holders | storing lots, from the first to the last | 432 | 174.3 | 177.6 | 181.5 | 4.0 | 158.6 | 166.4 | 171.7 |

### Single requests and jobs

| Who | What | Count | Typical | Slowest 1% | Slowest | Seconds in all, for each process |
|---|---|---|---|---|---|---|
| senders | connect | 6565 | 260ms | 610ms | 1.7s | 1748.4 |
| senders | connect, in vain | 304 | 430ms | 9.8s | 10s | 614.3 |
| senders | job upload.Admit | 1 | 130ms | 130ms | 130ms | 0.1 |
| senders | job upload.Certify | 1 | 610ms | 610ms | 620ms | 0.6 |
| senders | job upload.CheckSource | 1 | 83ms | 83ms | 87ms | 0.1 |
| senders | job upload.Encode | 338 | 150ms | 310ms | 330ms | 51.7 |
| senders | job upload.FetchRoster | 6 | 170ms | 220ms | 220ms | 0.9 |
| senders | job upload.Greet | 1 | 600ms | 600ms | 600ms | 0.6 |
| senders | job upload.Name | 1 | 1.5s | 1.5s | 1.5s | 1.5 |
| senders | job upload.Publish | 1 | 510ms | 510ms | 530ms | 0.5 |
| senders | one step of the engine | 395425 | 7.2µs | 920µs | 140ms | 30.8 |
| senders | ping | 16903 | 140ms | 2.2s | 23s | 4027.6 |
| senders | put a range | 117764 | 310ms | 2.7s | 27s | 53275.5 |
| senders | range whose connection ended | 181 | 360ms | 30s | 31s | 812.2 |
| recipients | connect | 62497 | 330ms | 1s | 2.9s | 576.4 |
| recipients | connect, in vain | 1013 | 9.8s | 9.8s | 10s | 180.4 |
| recipients | fetch a range | 4430606 | 400ms | 2.2s | 31s | 57977.0 |
| recipients | job download.Collect | 40 | 280ms | 860ms | 890ms | 0.4 |
| recipients | job download.Commit | 40 | 42ms | 430ms | 440ms | 0.1 |
| recipients | job download.Prepare | 40 | 35ms | 230ms | 230ms | 0.1 |
| recipients | job download.Search | 41 | 430ms | 2.2s | 2.2s | 0.5 |
| recipients | job download.Sign | 40 | 99ms | 360ms | 360ms | 0.2 |
| recipients | job download.Take | 981520 | 8ms | 260ms | 1s | 653.1 |
| recipients | job rebuild.Fold | 16441 | 7.4ms | 64ms | 280ms | 4.7 |
| recipients | one step of the engine | 13124241 | 5.5µs | 1.2ms | 410ms | 22.7 |
| recipients | ping | 511773 | 140ms | 1.7s | 28s | 3290.0 |
| recipients | punch a hole | 19343 | 1.2s | 6.9s | 10s | 842.1 |
| recipients | punch a hole, in vain | 2960 | 6.3s | 9.8s | 10s | 382.6 |
| recipients | range refused or taken back | 164 | 260ms | 2.7s | 3.8s | 1.6 |
| recipients | range whose connection ended | 773 | 3.5s | 30s | 32s | 71.1 |
| relays | connect | 164290 | 360ms | 1.1s | 3.3s | 37.8 |
| relays | connect, in vain | 532 | 510ms | 9.8s | 10s | 1.2 |
| relays | fetch a range | 729673 | 220ms | 1.9s | 16s | 111.2 |
| relays | job hold.Attest | 808 | 650µs | 21ms | 69ms | 0.0 |
| relays | job hold.Commit | 5880 | 3.4ms | 32ms | 210ms | 0.0 |
| relays | job hold.Measure | 108832 | 420µs | 3.4ms | 160ms | 0.0 |
| relays | job hold.Read | 5246785 | 75µs | 2.4ms | 310ms | 0.5 |
| relays | job hold.Recall | 4 | 14ms | 70ms | 70ms | 0.0 |
| relays | job hold.Survey | 336 | 220ms | 3.2s | 3.5s | 0.1 |
| relays | job hold.Write | 91210 | 1.4ms | 11ms | 250ms | 0.1 |
| relays | job rebuild.Fold | 20116 | 2ms | 35ms | 250ms | 0.0 |
| relays | one step of the engine | 22925120 | 6.6µs | 140µs | 170ms | 0.2 |
| relays | ping | 87857 | 170ms | 430ms | 2.8s | 6.7 |
| relays | range refused or taken back | 1570 | 280ms | 9s | 18s | 0.7 |
| relays | range whose connection ended | 646 | 120ms | 6.3s | 6.9s | 0.2 |

### The users' time, until 90% of them had finished

| Who | Sending | Computing | On disk | Waiting | Waiting, by phase |
|---|---|---|---|---|---|
| senders | 93.9% | 0.2% | 0.2% | 5.7% | uploading 5.3%; collecting the relays' receipts 0.3% |
| recipients | 95.5% | 0.2% | 2.6% | 1.7% | receiving 1.4%; reading the file list 0.1%; starting 0.1%; reading the record 0.1% |

Each second counts as sending for the share of the line that it filled. The rest goes to the disk as far as the kernel held a thread up.
What remains is computing if the machine's cores were 90% busy, or the process worked beside an idle line, and else waiting.

### What was in use, in the same time

| While | Who | Uplink | Downlink | Line over 90% | Line under 5%: waiting for work | Cores | Waiting for a core | A thread on disk | Machine's cores | Connections: median | most |
|---|---|---|---|---|---|---|---|---|---|---|---|
| senders work | senders | 93.9% | 0.1% | 92.2% | 3.3% | 0.872 | 1.327 | 0.9% | 60% | 500 | 656 |
| senders work | reachable relays | 1.1% | 0.5% | 0.0% | 93.9% | 0.010 | 0.008 | 0.0% | 22% | 21 | 1182 |
| senders work | outbound-only relays | 1.2% | 0.2% | 0.0% | 91.7% | 0.008 | 0.006 | 0.0% | 21% | 16 | 410 |
| senders work | holders | 3.6% | 1.1% | 0.1% | 66.6% | 0.025 | 0.019 | 0.1% | 23% | 125 | 1182 |
| senders work | record nodes | 0.8% | 0.3% | 0.0% | 100.0% | 0.277 | 0.132 | 0.0% | 15% | 4106 | 4715 |
| recipients work | recipients | 1.4% | 95.6% | 89.9% | 0.3% | 0.928 | 1.439 | 36.1% | 69% | 490 | 521 |
| recipients work | reachable relays | 23.0% | 0.0% | 9.1% | 73.0% | 0.018 | 0.021 | 0.0% | 35% | 22 | 865 |
| recipients work | outbound-only relays | 5.9% | 0.0% | 5.6% | 89.5% | 0.009 | 0.011 | 0.0% | 32% | 16 | 303 |
| recipients work | holders | 46.2% | 0.1% | 33.8% | 13.7% | 0.045 | 0.053 | 0.1% | 38% | 72 | 865 |
| recipients work | record nodes | 0.9% | 0.3% | 0.0% | 100.0% | 0.330 | 0.163 | 0.7% | 19% | 4287 | 4938 |

### Why the last were last

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host |
|---|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.101 | 5.5 | 0.4 | 0.3 | 10.3 | waiting: uploading, +9.7 s | 181 | 1.16, 1.17 | 3% |
| recipients: host2021 | 1 | 1.983 | 1.5 | 5.2 | 92.5 | 63.5 | on disk, +91.6 s | 45 | 0.98, 0.65 | 6% |
| recipients: host2032 | 0 | 1.531 | 1.3 | 7.3 | 65.3 | 14.1 | on disk, +64.3 s | 31 | 1.01, 1.26 | 42% |
| recipients: host2026 | 0 | 1.178 | 1.0 | 0.3 | 20.3 | 7.9 | on disk, +19.3 s | 53 | 0.78, 0.81 | 17% |
| recipients: host2041 | 0 | 1.070 | 0.9 | 0.1 | 7.2 | 3.3 | on disk, +6.2 s | 11 | 0.83, 0.78 | 5% |
| recipients: the median, against its need | 2 | 1.021 | 0.9 | 0.0 | 1.0 | 1.4 | on disk, +1.0 s | 10 | 0.89, 0.78 | 1% |

### Why the last were last with bb3da490

That program was not built to time its requests, so it counts no ranges.

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host |
|---|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.104 | 5.3 | 0.4 | 0.1 | 11.3 | waiting: uploading, +9.7 s | 0 | 1.06, 0.90 | 8% |
| recipients: host2021 | 1 | 1.970 | 1.7 | 2.3 | 86.5 | 70.1 | on disk, +86.1 s | 0 | 0.14, 0.94 | 6% |
| recipients: host2034 | 2 | 1.133 | 1.0 | 0.5 | 14.8 | 5.5 | on disk, +14.5 s | 0 | 0.74, 0.79 | 5% |
| recipients: host2030 | 1 | 1.066 | 0.9 | 0.2 | 7.1 | 2.6 | on disk, +6.8 s | 0 | 0.74, 1.13 | 4% |
| recipients: host2028 | 2 | 1.045 | 0.9 | 0.0 | 3.0 | 3.4 | on disk, +2.6 s | 0 | 0.95, 1.07 | 9% |
| recipients: the median, against its need | 0 | 1.019 | 1.0 | 0.2 | 0.3 | 1.4 | sending, +1.0 s | 0 | 1.01, 1.12 | 4% |

### Before the work: phases, and why the last were last

| Who | Phase | Seen in | Finished at, s: half | 90% | last | Tail | Lasted, s: half | 90% | longest |
|---|---|---|---|---|---|---|---|---|---|
| senders | starting | 1 | 0.3 | 0.3 | 0.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | scanning | 1 | 0.7 | 0.7 | 0.7 | 0.0 | 0.4 | 0.4 | 0.4 |
| senders | asking the network for room | 1 | 0.9 | 0.9 | 0.9 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | uploading | 1 | 182.2 | 182.2 | 182.2 | 0.0 | 181.3 | 181.3 | 181.3 |
| senders | collecting the relays' receipts | 1 | 186.6 | 186.6 | 186.6 | 0.0 | 4.4 | 4.4 | 4.4 |
| senders | **all** | 1 | 186.7 | 186.7 | 186.7 | 0.0 | 186.7 | 186.7 | 186.7 |
| recipients | starting | 40 | 190.3 | 190.4 | 190.4 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | reading the record | 13 | 190.8 | 190.8 | 190.8 | 0.0 | 0.4 | 0.4 | 0.4 |
| recipients | reading the file list | 40 | 190.5 | 191.7 | 191.8 | 0.0 | 0.2 | 1.0 | 1.0 |
| recipients | preparing the destination | 5 | 190.7 | 191.0 | 191.0 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | receiving | 40 | 359.0 | 360.9 | 392.9 | 31.9 | 168.2 | 170.5 | 201.9 |
| recipients | syncing | 8 | 359.1 | 393.1 | 393.1 | 0.0 | 0.1 | 0.2 | 0.2 |
| recipients | signing the receipt | 8 | 359.4 | 360.8 | 360.8 | 0.0 | 0.1 | 0.2 | 0.2 |
| recipients | **all** | 40 | 359.2 | 361.0 | 393.2 | 32.1 | 169.2 | 171.1 | 203.2 |
| holders | storing lots, from the first to the last | 388 | 177.5 | 179.7 | 186.1 | 6.5 | 160.1 | 167.7 | 173.6 |

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host |
|---|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.126 | 6.0 | 0.6 | 0.1 | 14.1 | waiting: uploading, +9.5 s | 111 | 0.82, 0.68 | 24% |
| recipients: host2042 | 1 | 1.226 | 1.0 | 0.5 | 18.2 | 17.5 | on disk, +18.0 s | 19 | 0.75, 0.56 | 12% |
| recipients: host2039 | 1 | 1.055 | 1.0 | 0.8 | 1.1 | 6.0 | waiting: receiving, +5.0 s | 30 | 1.10, 0.95 | 10% |
| recipients: host2012 | 1 | 1.053 | 1.0 | 0.2 | 2.9 | 4.5 | waiting: receiving, +3.6 s | 13 | 0.77, 0.82 | 24% |
| recipients: host2047 | 0 | 1.052 | 1.0 | 0.4 | 3.1 | 4.0 | waiting: receiving, +3.1 s | 40 | 0.76, 0.88 | 19% |
| recipients: the median, against its need | 2 | 1.021 | 1.4 | 0.1 | 0.2 | 1.6 | sending, +1.4 s | 49 | 1.02, 1.08 | 4% |
