# A send at 10 Gbit/s

**Most of the miss was the lab's, and the rest of it is the relays' share of the one machine.** With one copy a sender on four cores fills 0.80 to 0.96 of 10 Gbit/s. With three it fills 0.49 to 0.59, and takes 1.8 to 2.1 times its limit.
The changes to baton made that send a tenth quicker. It is still slower than the release's, which gives 32 relays less parity.

A model ran and read all of this. It follows [the first attempt](ten-gigabit.md), which left a send at a third of its line and could not say why.
The search ran on two virtual machines of 32 EPYC cores of family 25 with AVX-512, whose hosts withheld from nothing to a third of their CPU. Those are single runs of `scripts/ten-gigabit` with 10 GB, good only for large effects.
The sender logged its state twice a second, and `ss` and `perf` sampled it. [The timed runs](#timed-in-turns) were on a quiet machine.

## The limit

The line carries 1.21 GB/s of payload, so 20 GB need 16.6 s, and 6 TB 83 minutes. On these cores the sender's passes over the bytes take about 2.2 CPU-seconds a GB, and four cores have 3.3 to give.

## First cause: the lab

The kernel measured round trips of 250 ms on a path of 80, at 59,000 bursts a second. The sender's device holds 10,000 bursts, and 10,000 over 59,000 is the missing 170 ms. In a later run it overflowed.
So the queue that the first attempt could not find was in front of the lab's one reader. That reader was woken for each burst, and stopped for a collector that had all packets of all hosts as garbage.

| The lab, with the unchanged program and three copies | Median round trip, ms | Share of the line |
|---|---|---|
| As it was | 251 | 0.32 |
| Its packets' buffers are reused | 167 | 0.42 |
| That, and the lab has the highest priority | 192 | 0.26, with a fifth of the CPU withheld. Not kept |
| Buffers reused, and four polled queues for a user's device | 122; 95 on the second machine | 0.34; 0.41 |

Several queues had lost before, probably since the collector then stopped them all. With one copy and reused buffers, the same program ended at 1.1 to 1.2 GB/s. **So I had been wrong that four cores can't fill this line:** that was reckoned on cores with no AVX-512, and with the cost of 100,000 small bursts a second.

## Second cause: baton closed its own TCP windows

With one copy a send still took 6 s to reach its rate. I blamed the sender's memory and its many flows, but a fixed 420 MB and 64 flows rose no faster. Then I followed one flow:

| Second | The relay's window, kB | Congestion window, kB | BBR's rate, MB/s | BBR's gain |
|---|---|---|---|---|
| 0.96 | 70 | 110 | 0.5 | 2.89 |
| 1.12 | 137 | 328 | 1.8 | 2.89 |
| 1.36 | 153 | 435 | 1.8 | 2.89 |
| 1.45 | 77 | 422 | 2.0 | **1.00** |
| 2.99 | 1,687 | 761 | 4.4 | 1.25 |

A reader asks the kernel to [gather up to 128 KiB of a frame](flows-follow-need.md#waking-once-for-a-frame) before it is woken. Linux's first buffer has just that size, and grows only with what is read. So the window stood still for three round trips.
That is BBR's sign of a full path. It left its startup at 2 MB/s, as eight flows in ten did, and from then on gained a quarter in every eight trips. The scheduler made up for it with hundreds of flows, whose small bursts in turn overran the lab.
It held for every flow of pieces, also between relays and to recipients. The model has no such window, so it never showed this.

| One copy, 64 flows | MB/s in each of the first half seconds | Seconds | Share of the line | CPU-seconds |
|---|---|---|---|---|
| As it was | 6, 51, 97, 133, 197, 305 | 16.4 | 0.75 | 45.5 |
| No gathering | 5, 142, 1,004, 967, 1,041 | 12.8 | 0.89 | 38.2 |
| **The buffer is enlarged to 2 MiB first** | 5, 258, 1,060, 1,020, 1,041 | 12.7 | 0.88 | 35.9 |

Gathering saves a recipient half of its CPU on ordinary lines, so it stays. `SO_RCVBUF` would stop the kernel's own tuning, and is capped at 208 KiB on most systems. But Linux enlarges a buffer to fit any low-water mark, so the reader sets a large mark once.
It does so only when it first waits within a frame, and not under a speed limit. The buffer is a bound, and takes memory only while bytes lie unread.

With that, the scheduler's own number of flows gave 0.91, so I left it alone. The first attempt's trials with fewer flows had treated a symptom.

## Memory

The sender allowed itself a second of its line, which had made up for the slow flows. It now has its usual 240 MiB and three round trips. That is one rule in place of two, and at 1 Gbit/s it adds up to 60 MB on the longest paths.

| Round trips | Real, quiet, one copy of 12 GB, once each: seconds; share; peak MB | Modelled `ten-gigabit`, three copies: seconds |
|---|---|---|
| 1 | on the busy machine: 0.72; 452 | |
| 1.5 | 14.9; 0.92; **504** | 25.0 |
| 2 | 14.1; 0.98; 565 | 22.8 |
| **3** | 14.2; 0.96; 644 | 20.7 |
| 4; 8 | | 20.0; 20.1 |

One and a half trips would meet the goal of 512 MB and the goal of 0.9. I kept three, since the send is then 5% quicker, and a fifth quicker in the model, whose rows are larger and whose disk is slower. A user with this line has the 140 MB.
A row of 96 MiB is encoded whole, and another is queued meanwhile. Going lower without a loss would take encoding in parts of a row.

The recipient's window is six trips. With 4.3 it had 526 MB for 647, and was as quick on the quiet machine. On the busy one it got 0.79 and 0.84 of the line, against 0.84 and 0.95. That misses 512 MB too, so I changed nothing.

## Third cause: three copies don't fit this machine

For each byte of the package the relays take in 4.6 and send 3.6, with their parity. Once the sender was quick, the other 28 cores were 26.5 busy at 0.5 of the line: 20 or 21 for the relays, and 5 or 6 for the lab. The sender used 2.2 of its four.

A sixth of the relays' CPU was TLS handshakes. At its bound of 96 further flows, a relay let whichever peer had the work of the moment take every flow that had been idle for 5 s. That peer gathered dozens, and the others took them back.

| A peer may take an idle flow while it has | Dials of all programs in one send | Seconds, while the CPU withheld fell from a quarter to a twentieth |
|---|---|---|
| any number | 28,654 | 28.9 |
| under 6 | 17,536 | 25.0 |
| **under 3** | 11,253 | 23.9 |

The last deletes a case. Its cost is that a repair from one far holder has only three flows while idle ones fill the bound, for up to 30 s (reasoned). The seconds say little, given that machine.

I then gave the relays 16 machines of their own, with the workload `ten-gigabit`. **That could not answer the question:** plain TCP filled only 22% of the sender's line and 45% of the recipient's, through those machines' tunnels. The send got 37% and the receive 35%, with every byte right.

## Timed in turns

These ran on quiet machines of 32 EPYC cores, old and new in turns, with the new lab unless stated. Each table had its own machine. Cells are the three runs.

| Three copies, 16 GB | Seconds; the line needs 13.3 | Share of the line | CPU-seconds | Peak MB |
|---|---|---|---|---|
| 787c35a3, before this work | 27.6, 33.2, 27.7 | 0.53, 0.42, 0.51 | 88, 99, 84 | 805, 574, 556 |
| bbbd6936, after | **24.2, 25.3, 25.8** | 0.58, 0.56, 0.54 | 72, 71, 70 | 537, 540, 612 |

The cores waited 160 s for their host in the second run before. The later commit also has [the new rules for builders](further-bytes.md). The rules for memory and for further flows were measured alone only in the single runs above.

| Three copies, 20 GB | Send, s; the line needs 16.6 | Share | Peak MB | Busy, of the other 28 cores | Receive: share; peak MB |
|---|---|---|---|---|---|
| bb3da490, with its own lab | 35.8, 47.5, 45.4 | 0.48, 0.35, 0.38 | 975, 792, 805 | 20, 17, 17 | not run |
| bb3da490 | 29.1, 27.1, 29.5 | 0.63, 0.65, 0.58 | 665, 846, 632 | 21, 23, 21 | 0.93, 0.93, 0.94; 672 to 690 |
| 90f92361 | **30.6, 33.9, 34.4** | 0.59, 0.51, 0.49 | 599, 531, 522 | 25, 26, 26 | 0.93, 0.93, 0.91; 654 to 679 |

**So the release is quicker here, in all three pairs.** Among 32 relays it uses 64+6, which [lost data under churn](margin-for-chance.md). Today's 80+16 has the relays store a tenth more, and fold each input 16 times and not 6. That is the likely cause, since the code before this work was slower still. I did not time the shape alone.

| One copy, 12 GB | Send, s | Bytes over the package | Share | Peak MB |
|---|---|---|---|---|
| bb3da490 | 15.3, 15.3, 15.2 | 1.09 | 0.92, 0.89, 0.95 | 760, 868, 925 |
| After, once, on another machine | 14.2 | 1.20 | 0.96 | 644 |

The release fills the line too, once it has its rate. The open window saves the seconds before that. This is its own gain, on a machine whose cores waited up to 41 s for their host:

| One copy, 10 GB | Send, s | Share | CPU-seconds |
|---|---|---|---|
| bb3da490, with less parity | 13.6, 16.0, 16.0 | 0.85, 0.64, 0.57 | 39, 48, 47 |
| bbbd6936 without the larger buffer | 17.0, 17.4, 16.2 | 0.69, 0.68, 0.68 | 52, 53, 49 |
| bbbd6936 | **12.4, 13.9, 13.3** | 0.93, 0.80, 0.83 | 39, 45, 44 |

### What it costs elsewhere

| `batonlab far`, seconds | bb3da490: send | 90f92361 | bb3da490: receive | 90f92361 |
|---|---|---|---|---|
| 2 GB, 1 Gbit/s, 80 ms, 32 relays of 300 Mbit/s | 23.2, 21.6, 22.2 | **23.1, 23.9, 23.9** | 21.8, 21.2, 21.4 | 21.4, 21.7, 21.8 |
| 2 GB, 1 Gbit/s, three sites, 120 relays | 25.7, 25.6, 26.2 | 24.4, 25.9, 25.2 | | |
| 300 MB, 200 Mbit/s, 200 ms, 2% loss, CUBIC | 17.3, 18.2, 17.9 | **18.4, 19.4, 18.0** | 17.7, 17.4, 17.6 | 17.1, 17.7, 16.4 |
| 100 MB, 50 Mbit/s, 80 ms | 19.3, 19.2, 19.2 | 19.2, 19.3, 19.2 | 17.6, 17.7, 17.9 | 17.7, 17.7, 17.7 |
| 4 MB, 2 Mbit/s, 200 ms | 21.7, 23.5, 21.9 | 22.0, 21.9, 21.8 | 18.6, 18.6, 18.6 | **19.1, 19.3, 19.2** |

Ordinary lines gain nothing, since their many flows each need less than the closed window allowed. The first send moves 1.16 times its package for 1.08, which is the shape. At three sites a sender peaks at 460 MB for 425.
The lossy send and the slowest receive each lose 3%. I did not find why. One earlier pair with only the window changed showed no loss in that receive, and three such pairs showed about as much in the lossy send.

## What stands in the way

- **No machine here carries three copies at this rate.** Relays and lab fill 25 or 26 of 28 cores at half of it, and separate machines have too slow a network. So 0.9 with three copies is neither shown nor ruled out. The model, with cores to spare, sends 20 GB in 1.25 times its limit.
- **The relays could do less.** Folding an input into 16 sums takes 16 passes with AVX2, a twelfth of their CPU. The library has wider kernels for several inputs and outputs at once. I did not try them.
- **Ordinary relays are the next limit.** I gave the model's main job a sender of 10 Gbit/s and 100 GB, among its 2,000 relays of 40 to 400 Mbit/s. It took 1.69 times its limit, on one seed, and its line was idle for a third of that. Each of a stripe's lots then needs 125 Mbit/s, which is more than most relays have. Filling several stripes at once should help (reasoned).
- **A receive has 0.91 to 0.93, not 0.95,** and 650 to 680 MB. I tried only the size of its window.
