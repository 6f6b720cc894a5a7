# Receiving in order

A recipient on a modelled USB disk (130 MB/s, 5,400 rpm) behind 1 Gbit/s got half of what link and disk allow, with over 2,000 seeks a GB. Lots only had to end together,
so pieces landed gigabytes ahead of the first gap, and each was written at once, past the page cache. The relays paid too: all three holders of a lot each read parts of the same piece.

## The order of the pulls

`go test ./internal/engine/download -run '^$' -bench Haul -benchtime 2x` plays it in modelled time. Each cell is: MiB that wait for a gap on average; how often relays that read four rows at once read the package; stretch.

| Case | Before | Ranked by bands of four rows | And one holder for a band |
|---|---|---|---|
| 1 Gbit/s, 12 fast holders | 272; 2.35; 1.012 | 104; 2.45; 1.010 | 136; 1.23; 1.009 |
| 1 Gbit/s, 200 volunteers | 1,410; 1.72; 1.012 | 590; 1.77; 1.010 | 269; 1.34; 1.010 |
| 100 Mbit/s, the same | 111; 1.89; 1.005 | 100; 1.92; 1.005 | 100; 1.54; 1.006 |
| 1 Gbit/s, holders of 3 to 20 Mbit/s | 524; 2.94; 1.115 | 449; 2.89; 1.101 | 427; 2.68; 1.092 |
| 200 Mbit/s, CUBIC, 2% loss | 75; 3.00; 1.033 | 61; 2.99; 1.030 | 69; 2.98; 1.028 |
| 10 Gbit/s, 80 ms | 3,181; 1.16; 1.276 | 252; 1.40; 1.048 | 265; 1.30; 1.052 |

The last row was a surprise. With lots of their true length some fell far behind and made a long tail, which packages with short lots had hidden.

"One holder" is three preferences in `sched/runs.go`: a peer starts its own piece rather than add to another's, a flow stays with its band, and a lot gets one more flow for each band that it lags.
The last matters most for order, since "each lot gets one flow before any gets two" let a lot on a slow holder drift 3 GB behind.

| Tried | Result |
|---|---|
| Bands of one row | 20 to 45% less waits, but no relay could read ahead |
| Sharing a piece whenever buffers are short | Reads stayed at 2.0: on a fast link they always are |
| Never sharing a piece | Reads of 1.1 to 1.8, but slow holders hogged the buffers: stretch 1.22 for 1.10. So only a slow piece is shared |
| Forbidding other holders a band, not only preferring | Nothing gained |
| Keeping bands to the end | A tail of 1.3 to 2 s for 0.4. They end 10 s before it |
| Keeping a place until the band ends, returning to its holder, and avoiding abandoned bands | 0.1 fewer reads for three more rules; left out |
| Bands in small packages | Two tests wasted 0.5% more. Under 256 MiB nothing changes |

Where one holder can't carry a lot, as under CUBIC with loss, all three still read each band.

## The disk

An earlier prototype wrote directly until writes were slow, and tracked the first gap. It switched late, and a gap is hard to define with `--only`, after a resume or from a middle stripe.
The sweep has no front: a run of 8 MiB goes to the disk when it is whole, or when 512 MiB wait. It starts in the cache, and writes directly only while the disk is seen to take 400 MB/s.

| Share of the floor on that disk, at 1 Gbit/s | One file | Frames |
|---|---|---|
| Before, 1 GiB | 0.64 | 0.46 |
| Bands alone | 0.68 | 0.54 |
| With the sweep | 0.74 | 0.69 |
| Runs of 16 MiB, and 256 MiB may wait for the disk | 0.64 | 0.66 |
| Runs of 8 MiB, 4,000 MiB | 0.83 | 0.84 |
| And 320 MiB may wait for the disk, not 128 | 0.90 | not run |

Those are single runs on a busy machine. On an idle one, in turns, 2 GiB of frames got 0.82, 0.82 and 0.79, against 0.54, 0.53 and 0.53, with 355 seeks a GB for 2,500.
What is left is a fixed cost of about 3 s: the start, and the last band, which reaches the disk after the last byte has come. A band's runs all get whole at once, which is why a backlog smaller than a band idled the link.
With no limit on the link, 2 GiB took 1.32 to 1.50 s against 1.22 to 1.45.

The first sweep was slower than none, with the disk half idle, and I blamed the busy machine. `strace` showed every flush at offset 0: in `run, list = list[at], slices.Delete(list, at, at+1)` the call runs first, and zeroes the element.

Waiting for a run takes its write error from the kernel, which tells it once. So the sweep keeps it for the commit. On overlayfs `sync_file_range` does nothing, and writes stay direct.

## A recipient's own first stripe

A crowd that reads in order stays on one stripe's holders. Each recipient now starts at a stripe chosen by its id, after the first two rows, which were asked for beside the listing.
Its gain for a crowd was not measured by itself. It nearly did harm: exFAT and NTFS fill a gap with zeros, so a first write 3 TB into a file would take hours. There a huge file is still fetched from its start.

## Resuming

| Until the first write | Before | After |
|---|---|---|
| 172,800 small files (`BenchmarkResume`), on a busy machine | 78 s | 0.4 s; each file is renamed and uncached at its first use, so reading back takes 34 s for 5 |
| 7.2 TB of one file (`BenchmarkReopenHuge`) | 8.5 s | 0.02 s, from Linux 6.5, by `cachestat` in place of `mincore` |

The first try lost a file: the test of the size limit created an empty one while the real one was still moved aside. A rerun still reads back all that it kept, beside the download.

## Memory and CPU

At 1 Gbit/s and 80 ms (`batonlab far --size 1500MB --relays 32 --uplink 300Mbit`, three runs in turns) the peak fell from 306 to 369 MB to 231 to 247, by the [smaller window](receive-window.md).
CPU fell from 11.4 to 13.1 s a GB to 6.2 to 6.7, three times the floor. That includes the scheduler's fewer flows, and I did not part the two.
The lookout and the reporter woke three times a second, and now sleep for up to a minute; that is too little to measure.

At 270 ms the window is 175 MiB and the peak was 344 MB, since Go lets garbage grow as large as the heap, buffers included. A fixed 20% gave 258 MB, but cost a receive of 170,000 files 47% more CPU.
Garbage now follows what the collector has to scan, and is 32 MB at least. That gave 295 MB there. With 170,000 files, in two pairs of runs, it cost the recipient 3 and 20% more CPU and no time, and saved it 45 MB and the sender 100.

## The last piece

A test failed once under load, with the last piece stuck for 15 s behind a holder that sent nothing. A range may always be asked for again when the link's rate has halved, but that rate moved only when bytes came.
With the budget for races spent, 6 or more of 300 seeds waited 30 s. The rule now counts the silence, and a range that was asked for four times as one.
