# Where the time goes in the main job, a third time

**The job took 1.18 times its limit. On the same machines, the release f6dab36 then took 1.33 times. A second run of today's program was slower than its first, and was stopped with no result.**
In both finished runs the last recipients were on machines whose hosts withheld 31 to 56% of their CPU. So the earlier rise to 1.42 was most likely the machines'. The sender is 2 s slower than the release's.
**[A later run](#did-a-transfer-hang) took 1.29 times its limit, and no transfer hung.** Its last recipient lost 57% of its CPU.

## The question

How far is the main job from its limit after the changes to shapes, repair, buffers and the engine? And was [its rise from 1.12 to 1.42](where-the-time-goes-2.md) the machines' fault or a regression?
That needs the released program and today's in turns on the same machines. It takes 150 as before: one for each user at 1 Gbit/s and each record node, and 103 for 2,000 relays.

## The method

The job, the commands and the machines' sizes are as in [the first table](where-the-time-goes.md#the-method), but the record nodes had four cores in place of eight. So the package is again **20 GB, not 6 TB**, and churn is ten times as fast.
The machines are other ones. [`long`](long-on-real-machines.md) ran at the same time, on 78 further machines of the same pool. A model ran and read the runs, all with seed 1:

1. Commit 31173ad3, built with `-tags timed`.
2. The release f6dab36, without `--plain-tcp`.
3. Commit 31173ad3 in an ordinary build, without `--plain-tcp`. **I stopped it 463 s after the send began, when the machine time set aside for it was spent.**

The lab reports only at its end, and I had not saved the users' logs of the third run, so it has no figures and no verdict. In the other two, hashing the downloads took the last 26 and 32 s.
So its last recipient probably needed over 430 s, or **over 1.3 times the limit**. A starved machine would fit that, but I can't rule out a transfer that hung.

In the first two runs every download had the right bytes, and the checker found no broken promise. That is one pair, where a comparison should have three.

## New and old in turns

| | The first table | The second | Now: 31173ad3 | Now: f6dab36 |
|---|---|---|---|---|
| The whole, s; over the limit | 373; 1.12 | 471; 1.42 | 392; **1.18** | 442; **1.33** |
| The same until 90% had finished | 355; 1.07 | 385; 1.16 | 368; 1.11 | 357; 1.08 |
| The sender over its limit | 1.083 | 1.128 | 1.087 | 1.074 |
| Its seconds lost to more bytes; to waiting | 4.4; 8.6 | 6.1; 14.2 | 6.1; 7.8 | 3.6; 7.4 |
| Its CPU-seconds; share of its CPU withheld | 86 | 157; 12% | 122; 5% | 121; 15% |
| Recipients: half; 90%; last | 1.028; 1.039; 1.146 | 1.050; 1.178; 1.698 | 1.027; 1.116; 1.259 | 1.024; 1.071; 1.580 |
| CPU withheld from them: mean; from the last | | the last: 56% | 13%; 31% | 11%; 56% |
| Its correlation with their stretch | | 0.81 | 0.85 | 0.86 |
| Those that lost under a tenth: how many; median; last | | 13; 1.035; 1.055 | 21; 1.020; 1.037 | 24; 1.023; 1.028 |
| CPU-seconds of the median recipient | 131 | 154 | 128 | 119 |
| Holders; what the crowd's bytes need on their uplinks | 385; 94 s | 395; 97 s | 404; 76 s | 376; 97 s |
| Peak memory, MB: a client; a relay; a record node | | | 451; 211; 1,016 | 432; 186; 851 |
| What a record node sent under the crowd, Mbit/s | 60 | 10 | 10 | 84 |

**The tail belongs to the machines.** The release has it too. Its last recipient lost 56% of its CPU and had 1.58, much like the last one of the second table, with 56% and 1.70.
The same machine was the second last with today's program, at 39% and 1.25. So 1.18 against 1.33 is no gain of the program's either.

**Recipients on quiet machines show no regression**: 1.020 against 1.023. At the 90% today's program was worse, 1.116 against 1.071. It met slightly busier hosts, and took 8% more CPU, including the timing of requests. One pair can't tell those apart.

**The sender has a small one.** It sent 3.3% more than the package, against 1.8%, which is 2.5 s and all of its loss against the release. The second table had the same 6.1 s of further bytes.
The wider parity probably causes that; I did not test it. Its long wait in the second table did not come back: the roll call took 0.5 s, against 6.6.

## What stands in the way

The job is within twice its limit, and the users' lines were full for 96% of the time. Of the 61 s beyond the limit:

| Seconds | Went to | The measurement |
|---|---|---|
| 23.9 | the tail | its four recipients lost 31 to 39% of their CPU |
| 19.2 | what the recipient at the 90% lost | it lost 28% of its CPU. The median one lost 4.4 s |
| 8.3 | the sender's idle line | 6.7 s of it are at the end, while the last copies are made |
| 6.1 | the sender's further bytes | 3.3% beyond the package, and headers |
| 3.2 | the lab, between the two | |

A recipient at 1 Gbit/s takes 0.8 cores, and with the tunnels its machine of four is 65% busy. One that loses a third of them falls behind. The table calls that "on disk", as it did [the first time](where-the-time-goes.md#reading-it).

Half the bandwidth was not run again. As before, nothing here measures lots of the true size, other deliveries beside this one, or anything that takes hours.

## Did a transfer hang?

The stopped run left that open, and the download scheduler and the relays' ledger have changed since. One machine can't carry 40 recipients at 1 Gbit/s, so it takes the same 150 again.
The plan was two runs with seed 1, an ordinary build and then a timed one, each to its own end. **Only the first took place.**

It had commit 55067b26, fresh machines of the same sizes, and the stopped run's command. A shell wrapper copied each user's log to a file as it was written. A model ran and read it.
**All 41 transfers ended, every download had the right bytes, and the checker found no broken promise in 44 commands.** No recipient's line was under 5% full for more than 2 s in a row.

| | 31173ad3, timed, as above | 55067b26, ordinary |
|---|---|---|
| The whole, s; over the limit | 392; 1.18 | 427; **1.29** |
| The same until 90% had finished | 368; 1.11 | 387; 1.17 |
| The sender over its limit | 1.087 | 1.089 |
| Its seconds lost to more bytes; to waiting | 6.1; 7.8 | 4.8; 7.9 |
| Its CPU-seconds; share of its CPU withheld | 122; 5% | 159; 23% |
| Recipients: half; 90%; last | 1.027; 1.116; 1.259 | 1.026; **1.234; 1.472** |
| CPU withheld from them: mean; from the last | 13%; 31% | 15%; 57% |
| Its correlation with their stretch | 0.85 | 0.92 |
| Those that lost under a tenth: how many; median; last | 21; 1.020; 1.037 | 18; 1.022; 1.046 |
| CPU-seconds of the median recipient | 128 | 148 |
| One core encrypted and hashed, MB/s: the median machine | 1,604 | 1,120 |
| Holders; what the crowd's bytes need on their uplinks | 404; 76 s | 391; 78 s |
| Peak memory, MB: a client; a relay; a record node | 451; 211; 1,016 | 463; 211; 964 |

**The tail is worse, and again follows the withheld CPU.** The last five recipients lost 32 to 57% of theirs. At two looks during the run, the last one was moving at 77 and 79 MB/s, with 60 and 58% withheld.
The further CPU-seconds fit these machines' slower cores, but without the old program beside it this run can't show that. Nothing stood still, so there is no dump of goroutines.

**A starved machine can explain the stopped run.** Here the lab had hashed the last download 457 s after the send began, and that run was stopped at 463 s. Its logs are gone, so this is no proof, and one run can't rule out a rare hang.

**The timed run never began, by my mistake.** My script had each machine start it as soon as its own part of the first run ended. The first machine ended 5 s after the others, and meanwhile still answered for the first run.
One machine got that run's network file and invite from it. Its `join` then waited for record nodes that were gone, and said so, while the other 149 machines waited for that one.
I saw it after six minutes, when too little machine time was left for a run. The lab's meeting point does not tell one run from the next, and I did not change that.

## The table

This is the lab's output for the first run, without the nodes' counters.

### Time and limit

| Who | Count | Failed | Took, s: half | 90% | last | Limit, s | Over the limit: half | 90% | last | The line needs | The disk | The cores | Plain TCP fills |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| senders | 1 | 0 | 180.2 | 180.2 | 180.2 | 165.7 | 1.087 | 1.087 | 1.087 | 165.7 | 3.6 | 2.6 | 97% |
| recipients | 40 | 0 | 170.1 | 184.9 | 208.6 | 165.7 | 1.027 | 1.116 | 1.259 | 165.7 | 58.5 | 3.2 | 97% |

The whole of `main-job` took **392.1 s, and the limit is 331.5 s: 1.18 times**. It met 217 faults on 150 machines.
A user's limit is the longest of what its package needs on its line, on its machine's disk and on its cores; the table has the medians.
The whole's limit has each recipient begin at its sender's limit, or when it is due.
It leaves the relays out. What the recipients want takes 20.7 s on the uplinks of all 2000, and 75.8 s on those of the 404 holders.
Just before, in MB/s, the machines wrote 351 (246 to 473) and read 4845 (1111 to 6589), and one core encrypted and hashed 1604 (814 to 2012).

### Phases

| Who | Phase | Seen in | Finished at, s: half | 90% | last | Tail | Lasted, s: half | 90% | longest |
|---|---|---|---|---|---|---|---|---|---|
| senders | starting | 1 | 0.3 | 0.3 | 0.3 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | scanning | 1 | 0.5 | 0.5 | 0.5 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | asking the network for room | 1 | 0.7 | 0.7 | 0.7 | 0.0 | 0.2 | 0.2 | 0.2 |
| senders | uploading | 1 | 179.6 | 179.6 | 179.6 | 0.0 | 178.9 | 178.9 | 178.9 |
| senders | collecting the relays' receipts | 1 | 180.1 | 180.1 | 180.1 | 0.0 | 0.5 | 0.5 | 0.5 |
| senders | **all** | 1 | 180.2 | 180.2 | 180.2 | 0.0 | 180.2 | 180.2 | 180.2 |
| recipients | starting | 40 | 183.6 | 183.7 | 183.8 | 0.1 | 0.2 | 0.2 | 0.3 |
| recipients | reading the record | 13 | 184.3 | 184.3 | 184.3 | 0.0 | 0.6 | 0.6 | 0.6 |
| recipients | reading the file list | 40 | 183.8 | 184.9 | 185.3 | 0.4 | 0.2 | 0.6 | 1.1 |
| recipients | preparing the destination | 4 | 184.0 | 184.1 | 184.1 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | receiving | 40 | 353.4 | 368.1 | 391.9 | 23.8 | 169.2 | 184.1 | 206.6 |
| recipients | signing the receipt | 9 | 353.3 | 392.0 | 392.0 | 0.0 | 0.1 | 0.2 | 0.2 |
| recipients | syncing | 3 | 355.2 | 357.2 | 357.2 | 0.0 | 0.2 | 0.2 | 0.2 |
| recipients | **all** | 40 | 353.6 | 368.2 | 392.1 | 23.9 | 170.1 | 184.9 | 208.6 |
| holders | storing lots, from the first to the last | 404 | 173.7 | 175.6 | 179.3 | 3.7 | 157.1 | 165.6 | 169.2 |

### Single requests and jobs

| Who | What | Count | Typical | Slowest 1% | Slowest | Seconds in all, for each process |
|---|---|---|---|---|---|---|
| senders | connect | 7015 | 240ms | 610ms | 1.6s | 1709.3 |
| senders | connect, in vain | 144 | 670ms | 9.8s | 10s | 321.8 |
| senders | job upload.Admit | 1 | 120ms | 120ms | 120ms | 0.1 |
| senders | job upload.Certify | 1 | 670ms | 670ms | 690ms | 0.7 |
| senders | job upload.Encode | 331 | 110ms | 260ms | 420ms | 34.6 |
| senders | job upload.FetchRoster | 6 | 150ms | 210ms | 210ms | 0.8 |
| senders | job upload.Greet | 1 | 790ms | 790ms | 810ms | 0.8 |
| senders | job upload.Name | 1 | 720ms | 720ms | 720ms | 0.7 |
| senders | job upload.Publish | 1 | 510ms | 510ms | 530ms | 0.5 |
| senders | job upload.Verify | 783 | 160µs | 3.7ms | 69ms | 0.3 |
| senders | one step of the engine | 405503 | 6µs | 710µs | 67ms | 23.2 |
| senders | ping | 13732 | 130ms | 1.6s | 34s | 2959.7 |
| senders | put a range | 124798 | 280ms | 2.1s | 34s | 49268.0 |
| senders | range whose connection ended | 125 | 170ms | 30s | 30s | 381.9 |
| recipients | connect | 60232 | 330ms | 1s | 4.8s | 550.6 |
| recipients | connect, in vain | 1650 | 9.8s | 9.8s | 10s | 329.7 |
| recipients | fetch a range | 4796581 | 430ms | 2.4s | 58s | 66681.1 |
| recipients | job download.Collect | 40 | 470ms | 670ms | 670ms | 0.5 |
| recipients | job download.Commit | 40 | 32ms | 210ms | 210ms | 0.0 |
| recipients | job download.Prepare | 40 | 35ms | 180ms | 180ms | 0.1 |
| recipients | job download.Search | 40 | 510ms | 940ms | 970ms | 0.5 |
| recipients | job download.Sign | 40 | 99ms | 260ms | 260ms | 0.1 |
| recipients | job download.Take | 981520 | 4.8ms | 170ms | 970ms | 335.4 |
| recipients | job rebuild.Fold | 19556 | 1.7ms | 32ms | 130ms | 2.2 |
| recipients | one step of the engine | 13637163 | 5.5µs | 1.1ms | 220ms | 21.4 |
| recipients | ping | 576766 | 150ms | 1.9s | 30s | 3839.6 |
| recipients | punch a hole | 19616 | 1.2s | 6.9s | 10s | 867.8 |
| recipients | punch a hole, in vain | 4978 | 6.3s | 9.8s | 10s | 635.8 |
| recipients | range refused or taken back | 467 | 260ms | 2.9s | 8.9s | 5.5 |
| recipients | range whose connection ended | 982 | 3.8s | 30s | 33s | 117.3 |
| relays | connect | 305159 | 400ms | 1.2s | 6.8s | 73.5 |
| relays | connect, in vain | 2078 | 510ms | 9.8s | 10s | 1.7 |
| relays | fetch a range | 1099234 | 260ms | 2.1s | 22s | 193.6 |
| relays | job hold.Attest | 756 | 3.7ms | 32ms | 53ms | 0.0 |
| relays | job hold.Commit | 5774 | 3.4ms | 45ms | 290ms | 0.0 |
| relays | job hold.Measure | 98284 | 420µs | 6.8ms | 270ms | 0.1 |
| relays | job hold.Read | 5955802 | 63µs | 2.2ms | 360ms | 0.5 |
| relays | job hold.Survey | 191 | 200ms | 3.7s | 3.7s | 0.1 |
| relays | job hold.Write | 88890 | 1.3ms | 12ms | 280ms | 0.1 |
| relays | job rebuild.Fold | 21319 | 1.1ms | 19ms | 180ms | 0.0 |
| relays | one step of the engine | 26679162 | 5.1µs | 150µs | 220ms | 0.3 |
| relays | ping | 121205 | 130ms | 360ms | 10s | 8.1 |
| relays | range refused or taken back | 764 | 1.3s | 6.3s | 11s | 0.6 |
| relays | range whose connection ended | 5303 | 54ms | 310ms | 4.6s | 0.2 |

### The users' time, until 90% of them had finished

| Who | Sending | Computing | On disk | Waiting | Waiting, by phase |
|---|---|---|---|---|---|
| senders | 95.5% | 0.2% | 0.0% | 4.3% | uploading 3.9%; collecting the relays' receipts 0.3%; starting 0.1% |
| recipients | 95.8% | 0.3% | 1.8% | 2.1% | receiving 1.8%; reading the file list 0.1%; starting 0.1% |

Each second counts as sending for the share of the line that it filled. The rest goes to the disk as far as the kernel held a thread up.
What remains is computing if the machine's cores were 90% busy, or the process worked beside an idle line, and else waiting.

### What was in use, in the same time

| While | Who | Uplink | Downlink | Line over 90% | Line under 5%: waiting for work | Cores | Waiting for a core | A thread on disk | Machine's cores | Connections: median | most |
|---|---|---|---|---|---|---|---|---|---|---|---|
| senders work | senders | 95.5% | 0.1% | 95.0% | 3.8% | 0.679 | 1.055 | 0.0% | 52% | 501 | 673 |
| senders work | reachable relays | 1.0% | 0.5% | 0.0% | 94.4% | 0.011 | 0.013 | 0.0% | 29% | 20 | 1295 |
| senders work | outbound-only relays | 1.2% | 0.2% | 0.1% | 92.0% | 0.009 | 0.009 | 0.0% | 27% | 16 | 459 |
| senders work | holders | 4.0% | 1.3% | 0.2% | 66.6% | 0.031 | 0.033 | 0.1% | 30% | 144 | 1295 |
| senders work | record nodes | 0.9% | 0.3% | 0.0% | 100.0% | 0.252 | 0.163 | 0.1% | 19% | 4142 | 4737 |
| recipients work | recipients | 1.5% | 95.9% | 89.4% | 0.2% | 0.776 | 1.197 | 21.7% | 65% | 496 | 518 |
| recipients work | reachable relays | 22.4% | 0.1% | 9.1% | 72.8% | 0.017 | 0.029 | 0.0% | 40% | 21 | 669 |
| recipients work | outbound-only relays | 6.4% | 0.0% | 5.4% | 88.7% | 0.009 | 0.014 | 0.0% | 36% | 16 | 306 |
| recipients work | holders | 52.2% | 0.1% | 35.2% | 6.3% | 0.046 | 0.072 | 0.1% | 42% | 73 | 669 |
| recipients work | record nodes | 1.0% | 0.3% | 0.0% | 100.0% | 0.275 | 0.157 | 0.1% | 19% | 4305 | 5008 |

### Why the last were last

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host |
|---|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.087 | 6.1 | 0.4 | 0.0 | 7.8 | waiting: uploading, +7.1 s | 125 | 1.20, 1.09 | 5% |
| recipients: host2013 | 2 | 1.259 | 1.3 | 3.6 | 26.5 | 11.4 | on disk, +26.3 s | 38 | 0.98, 0.84 | 31% |
| recipients: host2011 | 0 | 1.247 | 1.1 | 4.4 | 23.3 | 11.9 | on disk, +23.1 s | 24 | 0.87, 0.96 | 39% |
| recipients: host2038 | 0 | 1.174 | 1.2 | 2.7 | 12.5 | 12.3 | on disk, +12.3 s | 30 | 0.90, 0.90 | 32% |
| recipients: host2033 | 1 | 1.137 | 1.0 | 0.7 | 11.4 | 9.3 | on disk, +11.2 s | 35 | 0.89, 0.98 | 35% |
| recipients: the median, against its need | 2 | 1.027 | 1.1 | 0.0 | 0.2 | 3.0 | waiting: receiving, +2.0 s | 23 | 1.07, 1.10 | 7% |

### Why the last were last with f6dab36

That program can't time its requests, so it counts no ranges.

| Who | Region | Stretch | Seconds lost: to more bytes | computing | on disk | waiting | Most of all, against the median user | Ranges cut off | Its core and its disk, over the median | Cores withheld by its host |
|---|---|---|---|---|---|---|---|---|---|---|
| senders: the median, against its need | 1 | 1.074 | 3.6 | 1.0 | 0.1 | 7.4 | waiting: uploading, +5.9 s | 0 | 0.93, 0.67 | 15% |
| recipients: host2011 | 0 | 1.580 | 1.4 | 17.4 | 53.5 | 23.5 | on disk, +53.2 s | 0 | 0.98, 1.68 | 56% |
| recipients: host2038 | 0 | 1.128 | 1.2 | 1.0 | 9.0 | 9.8 | on disk, +8.6 s | 0 | 0.71, 0.92 | 31% |
| recipients: host2041 | 0 | 1.107 | 1.1 | 3.6 | 4.9 | 7.9 | waiting: receiving, +6.1 s | 0 | 1.15, 1.16 | 20% |
| recipients: host2028 | 2 | 1.075 | 1.7 | 0.6 | 4.2 | 5.8 | waiting: receiving, +4.0 s | 0 | 0.68, 0.73 | 20% |
| recipients: the median, against its need | 0 | 1.024 | 1.8 | 0.0 | 0.4 | 1.7 | sending, +1.8 s | 0 | 0.99, 1.00 | 5% |
