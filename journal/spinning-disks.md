# A relay on a spinning disk

## The problem

A volunteer's disk gives about 105 MB/s with a seek for each 4 MiB, beside a handoff of 25 MB/s. That is the floor. At commit 2609d00 a relay with 40 recipients got 16 to 20 MB/s from it.
It read only what it was about to send, about 90 KiB, so a GB took 12,000 seeks. A relay that restarted with 4 TB read 16,000 headers before it had vouched for all. That took 170 s, and keepers had 12,700 lots copied.

## Method

The program, ext4 and the kernel are real. The disk is a model behind FUSE and a loop device, of 180 MB/s and 74 random reads a second, and its harness is not in this repository.
One relay, 100 ms from its users, serves recipients who each take lots of their own, while it takes a handoff at a fifth of its link. fio measures the floor on the same lots.
Each figure is 16 s after 6 s of warming up, on an otherwise idle machine of 32 cores that ran up to eight such relays. The page cache was not limited. Bytes are counted on the wire, so resent ones count too.

## Reads and writes, one rule at a time

At 1 Gbit/s, as a share of the floor, in three runs. Each row adds to the one before.

| Rule | 8 recipients | 40 recipients | Seeks a GB, with 8 |
|---|---|---|---|
| Commit 2609d00 | 0.27, 0.29, 0.28 | 0.16, 0.18, 0.19 | 7,200 to 7,900 |
| Everything through the page cache (a3254cd) | 0.24, 0.23, 0.18 | 0.15, 0.20, 0.15 | 8,200 to 10,400 |
| Fetch the whole piece before any part | 0.72, 0.70, 0.64 | 0.82, 0.77, 0.64 | 1,800 to 2,100 |
| Write back four rows at a time (d512cb0) | 0.71, 0.76, 0.74 | 0.77, 0.76, 0.78 | 1,600 to 1,700 |
| Fetch four rows for readers who take runs | 0.81, 0.93, 0.81 | 0.78, 0.77, 0.78 | 780 |

The handoff kept 8 to 27 MB/s in these runs, and the best figures for 40 came with the slowest handoffs.

- **The cache alone does nothing.** The kernel's readahead of 128 KiB is no more than what was read before.
- **Bands must be earned.** A recipient who spreads its rows over three holders would waste two thirds of each. So each delivery keeps a running share of the rows that follow the one before, among the last 256 that the store was asked for.
  A further row costs 6 ms, and one with a seek 14, so bands are fetched above a half. If a crowd is so large that rows leave that table before their turn, the share falls and the bands stop.
- **A wrong guess.** `POSIX_FADV_WILLNEED` is cut to the device's longest request. Asking again every 128 KiB made the rest of a band 128 KiB requests that were not merged, and bands then lost to whole pieces, 0.63 against 0.74. Each piece is now asked for by itself.

## What could not be deleted

The plan was to delete direct writes, `io_submit`, the warm copy and the pieces kept in memory, if none cost `batonlab bench --size 2GiB --relays 6` over 10%. All were built and run in turns with their parent.

| Variant | Handoff, s | Receive, s | Relays' CPU |
|---|---|---|---|
| All through the cache (a3254cd to 7adabf2), three runs | 3.6 to 3.9, against 2.6 to 3.7 | 1.2 to 1.4, against 1.3 to 1.6 | 1.5 to 1.8 times |
| Direct writes, but no `io_submit` and no warm copy (9ed3946), the two quiet rounds of three | 3.0 to 3.1, against 2.3 to 2.5 and once 3.5 | 1.5, against 1.2 to 1.4 | 1.07 times |
| That without `freshRoom`, three runs of 1 GiB on a busy machine | too noisy | too noisy | 1.06 to 1.17 times more |

I put the first down to the virtual machine: half of a cached write went into getting fresh pages, which its host takes back when they are free. On bare metal it may well pass, and should be tried again there. `io_submit` and the warm copy were not timed apart.
In the model's `small`, on three seeds, `freshRoom` changed nothing, and without `keepFresh` the p90 of senders of a minute or more went from 1.084 to 1.101. Beside direct writes it is needed anyway.

Direct writes also cost the spinning disk dearly: 0.49 to 0.74 of the floor, since each piece took a seek, and a builder's inputs had to be read back. So both ways stay, and the choice follows the contention:
a new lot goes through the cache, in bands, if another delivery was read in the last ten seconds. Choosing by the disk's speed was rejected, since a saturated SSD looks slow too, and virtual disks say that they rotate.

As it stands (4f053ac), one run on a busy machine gave 0.57, 0.86 and 0.82 with 1, 8 and 40 recipients, beside the full handoff, in at most 194 MB. With one recipient the disk was 72% busy; I did not find what held it back.
At 300 Mbit/s it gave 1.00 and 0.96 with 1 and 40, where 2609d00 gave 0.58 with 40. Few bands were written within so short a run, but the variant with direct writes gave 1.00 with 40 in each of three.
`batonlab bench --size 1GiB --relays 6`, four times in turns with the commit before all this on a busy machine: handoffs of 2.1 to 3.6 s (median 2.4) against 2.2 to 2.6 (2.2), and 13.6 to 14.9 CPU-seconds in the relays against 13.3 to 16.0.

## The start

| Option | Against it |
|---|---|
| Take a stripe's roots from one header | On a large network a relay has one lot of a stripe. It would flatter a test with four relays |
| Put the root in the file's name | A rename of every stored file, which older programs would not find |
| A file for each delivery | 300 more seeks, and as many files to keep in step |
| **One file of roots, as a hint** | Chosen: 0.65 MB for 16,000 lots |

It is written again when 64 lots have come or gone, so a small store has none, and behaves as before. Each file's size is still checked before it is signed for. The headers are read a minute later, in a ninth of the disk's time.
Until then a damaged header counts, just as a damaged row does until it is scrubbed. The first start after an upgrade is as slow as before.

In one run with 16,307 lots of 320 deliveries, the relay was listed after 5.3 s, which is what listing the folder takes. A delivery drawn at random every 3 s from then on had all its copies within a second, and no repair was ordered.
The disk stayed busy until 31 s, with about 4,000 seeks for inodes, grants, placements and the keepers' audits. The moment when the last delivery had been announced was not measured.

## The scrub, and sleep

The scrub read a whole lot at full speed, a piece at a time. It now reads 8 MiB between pauses, and six times as slowly while pieces are served or written.
For 4 TB under constant load that is 57 ms of the disk in each 1.1 s, or 5%, and a pass in under a week; the bytes alone would take 3.7%. **That is reasoned, not measured.** An audit still reads a whole piece, which its proof needs.

An empty relay wrote a probe every 10 s, the roster whenever it changed, and its traffic every ten minutes. It now probes only at the start, in trouble, and while lots are filling, and asks the system whether the disk is read-only.
The other two wait up to 12 hours in an idle relay. In one idle minute on a network of two nodes, it wrote 64 KiB before and nothing now. A relay that holds lots is still woken by audits and the scrub.
