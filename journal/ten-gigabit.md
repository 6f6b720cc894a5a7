# 10 Gbit/s, and what a sender's CPU goes to

**A receive at 10 Gbit/s now fills 0.88 to 0.92 of its line on four cores, with a fifth less CPU. A send gets 0.3, and four of these cores could give it 0.6 at best.**
The sender's CPU in [the second table of the main job](where-the-time-goes-2.md) was mostly its machine's. The idle end of that send is explained, and not mended.

A model ran and read all of this. Unless stated, the machine is a virtual one with 32 EPYC cores of family 25, which have AVX2 and no AVX-512. It ran nothing else, but in some runs it waited for its host. "Before" is commit b20c0f6c.
Costs by cause are `perf`'s samples on the user's four cores. The new builds also logged their state and their allocations.

## A sink that is not the limit

A receive had reached 0.43 of the line, onto tmpfs. tmpfs takes one write to a file at a time, and its files can change unseen, so baton reads all of them back. A sender seals such a source twice.
`scripts/ten-gigabit` gives the users ext4 on a loop device in huge pages, whose copying runs on other cores. It also touches all memory first: a run without that took over 110 s and not 55.

**The unchanged program then got 0.82 to 0.87.** So half of that miss had been the rig's.

The runs have 8 GB and not the goal's 20, to fit more of them in. They have three copies on 32 relays. Old and new ran in turns.

| | Before | After |
|---|---|---|
| Receive: share of the line in the median second | 0.82, 0.87, 0.83 | 0.89, 0.92, 0.88 |
| Its seconds; the line needs 6.6 | 9.9, 9.5, 9.6 | 9.2, 9.5, 9.9 |
| Its CPU-seconds | 25.7, 24.2, 24.4 | 19.4, 18.8, 22.3 |
| Send: share of the line | 0.27, 0.35, 0.36 | 0.31, 0.30, 0.28 |
| Its seconds | 24.8, 19.5, 19.9 | 20.1, 18.9, 25.1 |
| Its CPU-seconds | 55.0, 46.8, 53.6 | 42.2, 44.0, 50.7 |
| Its peak memory, MB | 543, 529, 540 | 761, 828, 621 |

The cores waited 68 s for their host in the first run before, and 95 s in the last run after. No run broke a promise.
The whole receive is no quicker, since 3 of its 9.5 s are lost at its start and its end.

## The collector had no room

A fifth of the recipient's samples were allocation and collection: 335 collections in 9 s. Above its soft limit of memory, baton sets Go's limit to what is in use plus 16 MB.
But Go keeps 3% of the limit free, and at 550 MB that is all of the 16. So the collector ran without a pause. Each run also emptied the `sync.Pool`s of read buffers, which made more garbage.

The limit now allows for the 3%. One run each, of 8 GB:

| | Collections | CPU-seconds in allocation and collection | Read buffers made anew, MB |
|---|---|---|---|
| Recipient, before; after | 335; 38 | 4.9; 1.0 | 288; 89 |
| Sender | 200; 86 | 4.8; 1.8 | 358; 197 |

The sender's pool also kept only 352 MB, and made each buffer beyond that anew for each piece. It now keeps all that the machine may use. That came in the same run, so the sender's row is of both changes.
Its peak memory rose with them, at rates above 3 Gbit/s only. The machine's own limit there is a second of its line.

## Parity met itself in the cache

Parity took 0.8 CPU-seconds a GB with 80+16, and 0.3 with 64+6. My guess was that ranges of 64 KiB overflow the second cache. That was wrong.
The library reads ten pieces and writes ten in step, and every buffer began at the same place in a page. So twenty lines wanted one set of the first cache, which holds eight.

| One core, CPU-seconds a GB | Ranges of 4 KiB | 8 | 16 | 64 |
|---|---|---|---|---|
| 64+6 | 0.21 | 0.20 | 0.19 | 0.19 |
| The same, staggered | 0.16 | 0.13 | 0.13 | **0.13** |
| 80+16 | 0.53 | 0.54 | 0.52 | 0.50 |
| The same, staggered | 0.31 | 0.30 | 0.34 | **0.32** |

Each of the sender's buffers now begins one cache line later than the last. A piece of 1 MiB needs no further page for that. In a whole send of 8 GB with 64+6, parity fell from 2.4 s to 1.8, and reading the file stayed at 1.8.

## The sender's CPU in the main job

It had risen by 32 and 83%, on other machines. Here f6dab36 and the new program sent 3 GB on one machine, once each: `batonlab far --link 1Gbit --sites --relays 120 --outbound 60 --uplink 200Mbit`, with the users' disk as above.

| CPU-seconds | All | Parity | The machine's steps | Hashes and ciphers | Waking | Packets and sockets | Handshakes |
|---|---|---|---|---|---|---|---|
| f6dab36, with 64+6 | 22.7 | 1.0 | 2.4 | 6.3 | 2.3 | 4.6 | 0.6 |
| Now, with 80+16 and staggered buffers | 22.5 | 1.4 | 2.8 | 5.4 | 2.5 | 3.9 | 0.7 |

So the shape had cost about 0.5 s a GB in parity, which is 10 of the 36 and 71 s, and now costs 0.15. Format 3 shows no cost. Cores that were a quarter slower explain 27 to 40 s.
That leaves 34 s of the plain run unexplained. Its sender waited for a core 1.5 s in each second, and the table's times of steps and jobs include such waits.

In the model, the sender's steps take 7 s for that job, and half of them are the scheduler's plans. It dials 7,000 times for 390 holders, since a holder with few flows may close any idle one.
I tried the rule that [ended such churn in downloads](last-percent.md#a-download-churned-its-connections), on `batonlab seeded send-main-job --seeds 3`. It lost: each piece goes to another holder, and needs several flows at once.

| | Dials | Stretch |
|---|---|---|
| **As it is** | 7,663, 7,216, 7,373 | 1.053, 1.055, 1.060 |
| Only a holder's first flow may close any idle one | 3,900, 3,864, 4,313 | 1.068, 1.080, 1.069 |

## The idle end of a send

It is no regression: the two runs before the new shape had 8 and 13 s, and the two after it 12 and 11. The senders' logs show three parts.

1. **The last rows spread for 4 to 5 s,** with no fault. One run on real processes showed the same. When its line fell idle, 139 copies lacked a row. Each half second left 86, 48, 28, 11, 4, 2 and 1, and about half of those were on outbound-only holders.
2. **Holders fail meanwhile.** That job's churn is ten times the true one, so a holder fails every 7 s or so. Each has up to 20 lots, which must be copied before the send may end, and that gives the next one time to fail. The plain run met three failures in its last 12 s.
3. **With more holders than connections, the roll call finds earlier failures.** It begins 3 s before the line ends, and takes 4 s to call a silent holder down. The run with 749 holders found five after its line was idle.

The model's seven seeds end 1.6 to 2.6 s after their last byte, so it lacks something of the first part. I did not find what, and so changed no rule: I could not have judged it.
The thing to try on real processes is to feed every missing row as soon as the line is idle. That is 139 MB there, which takes 1.2 s. At the true size these seconds are a ten-thousandth of the send.

## What holds a send at 10 Gbit/s

For its first eight seconds it moved about 290 MB/s on half of its cores, and later 550 to 650.

**First, short bursts.** TCP sends each flow's packets in bursts of a millisecond. The rate at every moment was about 100,000 bursts a second: 276 MB/s on 187 flows, 314 on 169, and 540 on 102.
Meanwhile the kernel measured round trips of 150 to 180 ms on a path of 80, and lost no packet. So the bursts queue somewhere short of the line. I take that to be the lab, whose process passes on every packet of all 39 hosts, but I did not find the place.
Bursts are not the whole cause, since 64 flows were hardly faster. The rate was also lowest while relays built parity, whose pulls may fill their own lines' queues.

| Tried, one run each | Share of the line | Verdict |
|---|---|---|
| None | 0.37 | |
| Six queues for a fast device (commit "Give a fast line's device several queues in the lab") | 0.28 | removed |
| A heap and a goroutine for each of those too ("Carry a fast line's packets on several cores in the lab") | 0.20, while the cores waited 358 s for their host | removed; the round trip stayed |
| A limit of memory that leads the rate by 100 MB/s ("Let a fast sender's memory grow ahead of its rate") | 0.29 | removed; the flows' windows were full |
| 64 flows from 200 MB/s on | 0.38 | not kept; memory then held it back |
| Those two together | 0.39 | not kept |
| No relay builds parity | 0.45, with 506 MB/s after 7 s | not kept; it sent 4% more, and ended a second sooner |
| One copy, so that the lab has a third of the packets | 0.44, and 891 MB/s at the end | |

**Then, the cores.** 0.9 of the line leaves four cores 3.5 CPU-seconds a GB.

| CPU-seconds a GB | Sender | Recipient |
|---|---|---|
| BLAKE3, twice in the sender | 0.99 | 0.41 |
| AES-GCM, of pieces and in TLS | 0.89 | 0.65 |
| Parity; checksums | 0.23; 0.14 | 0.25 |
| Files, sockets and copies | 0.89 | 0.46 |
| **Those, which every byte needs** | **3.1** | **1.8** |
| TCP's timers and packets, in interrupts | 1.09 | 0.04 |
| Steps, frames, waking and memory | 0.98 | 0.50 |
| All | 5.4 | 2.4 |

So four such cores can send at 0.6 of the line at best, and could not reach 0.9 with anything more than the passes themselves. That should take six or seven (reasoned).

## CPU at 1 Gbit/s

`batonlab far --size 3GB --link 1Gbit --rtt 80ms --relays 32 --uplink 300Mbit --dir .`, with all files on a disk. The floor is a plain program that makes only the passes over the bytes, run once on the same machine.

| CPU-seconds a GB | Sender | Recipient | Relay |
|---|---|---|---|
| Three runs | 6.4, 6.1, 5.3 | 7.7, 6.6, 6.2 | 6.6, 6.1, 5.4 |
| Floor | 2.8 | 2.1 | 2.4 |
| The median over it; the goal is 2 | **2.2** | **3.1** | **2.6** |

Nothing here was aimed at these, apart from the parity. The ratios had been 2.6, 3.4 and 2.8 on another machine, whose floor was lower. The same recipient takes 2.4 s a GB at 10 Gbit/s, so two thirds of its cost here are paid for each event.
I found no single large one, and left these alone:

| Would save | Of the role's CPU | Why not |
|---|---|---|
| Writing small frames in the goroutine that made them, with no wake-up | about 5% (reasoned) | TLS can't write without waiting, and a reader that waits could deadlock with its peer |
| One checksum of the plaintext and not three | 2 to 3% of a recipient's | the lock in a proof is made of one, and earlier versions' notes of the other two |
| Judging a lot's spliced sources once in a review, and not in each plan | 1% of a sender's | it changes when they are called on |
| Not scanning all flows for an idle one | under 1% of a relay's | |

## Small files, and an update

200,000 files of 2 kB, on four cores that the nodes shared, in turns. The change reads a file back through the handle that checked it for writers, so a receive opens each file twice and not three times.

| Seconds, and CPU-seconds | Before | After |
|---|---|---|
| Receive | 14.8, 11.3; 30.0, 28.2 | 8.0, 12.2; 19.2, 27.1 |
| The same with all there | 21.8, 25.1; 34.8, 32.6 | 16.9, 25.3; 28.7, 33.0 |
| `check` | 17.8, 22.1; 29.3, 29.2 | 14.5, 16.8; 24.2, 23.9 |
| `cp -r` and a sync | 11.0, and one cut off | 13.3, 11.9 |

Only the first run after had its cores to itself, and `check` did not change. So these runs don't show the gain, which the profile puts at 4% of a receive's CPU.
They do show a receive at 0.6 to 1.3 times `cp -r`. Making the file is two fifths of its CPU. With all there it takes 1.1 to 1.5 times `check`, since it also asks whether each file has a writer, and looks at each again.

`check` is slower than a receive, because it reads every file from the device, 16 at a time. That is its promise. Mapping a file, to see that it has left the cache, is 12% of its CPU.
`cachestat` would save that. I left it, since on an overlay it may describe the wrong file's pages, and the nodes' units forbid the call.

An update of 700 MB on the modelled spinning disk takes 21.3 s, of which one read and one write are 18.7. I expected seeks between the two files to be the rest, and tried reading and writing in turns of 64 MB. That gave 20.9 s, in one run each on a busy machine, and I did not keep it.
The disk's log has no large cause: 0.65 s for those seeks, 0.55 for reads slightly out of order, 0.4 for reads of metadata, 0.4 idle, 0.3 for flushes and 0.25 for writes out of order.

## Against the peer

2 GiB with three synced copies on six servers and no limit on the line, in turns.

| | Send, s | Receive, s | CPU, s | Speed over the peer's median |
|---|---|---|---|---|
| baton | 4.50, 3.71, 3.00 | 2.57, 1.82, 1.18 | 38, 35, 35 | 0.96, 1.23, 1.63 |
| rclone with SeaweedFS | 5.66, 5.63, 5.81 | 1.15, 1.17, 1.12 | 73, 72, 73 | |

The goal of 2.2 is missed, as before. baton's times fell from run to run while its CPU stayed, so it waited, probably for the disk, which it writes past the cache.
I called the disk's own floor with wrong arguments, so these runs can't show that.

## A test of these changes

Another model read them and tried them on real processes, and found nothing. A staggered buffer goes back to the pool whole, and as before only when no connection has it queued. A send of 150 MB, with one relay frozen and one killed, came back right without six of its 64 data lots, so all parity was used. In six receives of 3,000 small files, another program wrote, mapped or replaced 40 finished files and restored their times, and every result was right. Peak memory at 1 to 3 Gbit/s was not measured.
