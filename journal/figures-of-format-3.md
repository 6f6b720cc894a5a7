# The figures of format 3

Many figures of [the manual](../docs/performance.md) predated format 3, and the browsers' goals had never been measured at their size. A model ran all of this, and changed nothing in the product.

**The model and the transfers on disks keep their figures. Both browsers save 20 GB with level memory, and miss their goals for speed and memory. Chromium slows down as a single file grows.**

The product is that of commit 31173ad3. Later mends are not covered, among them one in the scheduler, "End a receive's long standstill behind a small router".
Real runs had a virtual machine of 32 EPYC cores that did nothing else. Several benchmarks ran side by side on cores of their own, as each section says. Three figures are three runs, in their order.

## Browsers

`go test ./internal/e2e/browser -run - -bench Save/WAY -benchtime 1x -timeout 0 -cores 0-3 -relays 16 -megabytes N -frames N`, with Chromium 156 and Firefox 153. The browser has four cores, and the nodes and the line of 1 Gbit/s and 100 ms have three more. All files are in memory. Every finished run was compared with its source.
The three ways ran side by side. The small runs had the runs on eight cores and `ClickToList` beside them, and the large ones had six models. During the second large runs, the cores waited 345 s in all for their host.

| | MB/s | Stretch | Read-back, s | Peak MB | All CPU, s/GB | Busiest thread, s/GB |
|---|---|---|---|---|---|---|
| Goal: Chromium; Firefox | 106; 75 | 1.3 | | 1,000; 1,500 | | |
| Chromium, a file of 3 GB | 58, 56, 64 | 2.5, 2.4, 2.2 | 12, 8, 9 | 1,541, 1,559, 1,588 | 45, 48, 42 | 15.4, 15.5, 13.8 |
| The same on eight cores | 57, 59, 69 | 2.3, 2.5, 2.0 | 7, 13, 8 | 1,941, 1,590, 1,512 | 47, 47, 41 | 15.9, 15.3, 13.3 |
| Chromium, 3 GB in 300 files | 51, 53, 59 | 2.8, 2.6, 2.3 | 13, 9, 8 | 1,175, 1,363, 1,407 | 53, 52, 46 | 16.6, 15.2, 14.2 |
| Firefox, a file of 3 GB | 38, 34, 44 | 3.3, 3.7, 3.0 | 4, 7, 8 | 1,847, 1,849, 1,886 | 92, 98, 81 | 21.2, 21.6, 18.1 |
| Chromium, a file of 20 GB; first and third run | 42, 41 | 3.1, 3.3 | 51, 76 | 1,661, 1,556 | 56, 57 | 15.4, 15.6 |
| Firefox, a file of 20 GB | 46, 37, 46 | 2.8, 3.4, 2.8 | 43, 43, 43 | 2,112, 2,072, 2,036 | 78, 93, 78 | 17.4, 20.9, 17.5 |
| Chromium, 3.4 GB in 170,000 files | 11.5, 8.7, 12.5 | 18, 22, 17 | 210, 255, 225 | 1,477, 1,405, 1,554 | 283, 350, 261 | 69, 86, 64 |

Chromium's second run of 20 GB did not end within the benchmark's ten minutes for a step. It had 18.9 GB then, and the page showed 18.8 MB/s. Firefox saves no folders.

From the click to the list took 4.41, 3.67 and 4.15 s in Chromium, and 4.38, 3.43 and 3.79 s in Firefox; the goal is 4. The page itself was there after 0.9 to 1.1 s. The rest was not split up.

### Is the memory level?

The peak in each tenth of the time, in MB, of the first runs. The others have the same shape. It counts the pages that no file backs, in all of the browser's processes.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Chromium, 20 GB | 1,322 | 1,459 | 1,430 | 1,287 | 1,380 | 1,327 | 1,334 | 1,257 | 1,273 | 1,661 |
| Firefox, 20 GB | 1,806 | 1,871 | 1,873 | 1,990 | 2,077 | 2,011 | 2,076 | 2,112 | 2,051 | 2,060 |
| Chromium, 170,000 files | 751 | 789 | 814 | 844 | 842 | 1,117 | 1,225 | 1,290 | 1,360 | 1,477 |

For one file it is level: nearly seven times the bytes take at most 15% more. One process holds most of it, 1.3 to 1.4 GB in Chromium and 1.6 GB in Firefox. How that divides between the three WebAssembly heaps and JavaScript was not measured.
For 170,000 files it is **not level**. It stays under 0.9 GB while they arrive, and climbs through the read-back, which begins in about the sixth tenth. At the peak one process has 0.7 to 0.8 GB, and a second one, which is small in the other runs, 0.5 to 0.6.

### The bottlenecks

- **Chromium's speed: one thread.** The busiest worker is 87 to 89% busy, and eight cores give about what four do. The goal needs 9 s/GB of it, and it takes 14 to 16.
- **Firefox's speed: all four cores.** It keeps 3.4 to 3.6 of them busy, and its busiest thread 74 to 80%. It is slower than [when it was last timed](receiving-in-a-browser.md#speed), with 51 and 59 MB/s at 52 to 59 s/GB. That code was not run beside this, so the page, the browser or the machine may be the cause.
- **The stretch is the speed's.** The read-back of one file is 5 to 20% of the wait.
- **Many files: the cost of each.** A file takes 1.6 to 2.3 ms to save, with three cores busy, and 1.2 to 1.5 ms to read back.

### Chromium slows down as a file grows

Three more downloads, of 15 GB, were sampled every 45 s and stopped at 10 to 13 GB. This is the third, and the others agree. Threads are in percent of a core.

| GB saved | 3.1 | 5.8 | 8.6 | 11.1 | 12.9 |
|---|---|---|---|---|---|
| MB/s | 68 | 61 | 62 | 54 | 40 |
| The busiest worker | 96 | 93 | 90 | 75 | 62 |
| The browser process's pool threads | 16 | 27 | 38 | 41 | 43 |
| Its I/O thread | under 11 | 20 | 30 | 34 | 37 |

The worker's cost for a byte stays the same. That of Chromium's own browser process grows with the bytes already saved, from under 4 s/GB to 20, nearly all outside the kernel. From about 9 GB on it sets the pace. So the time for a much larger file should grow with the square of its size (reasoned).
My first guess was that Chromium pages the download into its profile. That was wrong: the profile stayed at 13 MB. The two threads rise together, which would fit ever smaller reads that they hand to each other. That was not traced, nor was it tried without the test's remote control.

## The main job beside the baseline and the last release

`BATON=PROGRAM SIZE=5000 LINK=117 RELAYS=16 COPIES=3 JOBS=1 scripts/true-size send:frames:local:1.5 receive:frames:local:1.5:sent` gives the user 512 MB for the program and its cache, and a modelled spinning disk. Whole commands are timed, and the files are compared.
The three builds ran in turns, and each was once the first. Beside each ran `SIZE=1200 MEMORY=400 scripts/true-size {send,receive}:{file,frames}:local:1.5` with the same build, and for most of the time one of the sampled downloads above.

| Seconds | The line needs | Now | f6dab36 | [1233a49](baseline.md) |
|---|---|---|---|---|
| 5 GB of frames at 1 Gbit/s, three copies: send | 42.7 | 47.7, 47.6, 47.6 | 47.5, 47.6, 47.6 | 47.6, 47.6, 47.6 |
| Receive | 42.7 | 44.1, 44.1, 44.2 | 44.3, 44.0, 44.1 | 57.2, 57.9, 58.3 |
| 1.2 GB: send one file | 24 | 24.9, 24.8, 24.8 | 24.9, 24.8, 24.8 | 24.9, 24.8, 24.8 |
| Send frames | 24 | 25.0, 24.9, 24.8 | 24.9, 24.9, 24.9 | 25.0, 25.0, 25.0 |
| Receive one file | 24 | 26.7, 25.0, 25.4 | 25.1, 25.3, 25.6 | 24.5, 24.5, 24.5 |
| Receive frames | 24 | 26.4, 27.2, 26.2 | 26.4, 27.2, 27.0 | 29.3, 29.2, 28.7 |

The present build is level with f6dab36. It receives the 5 GB in 24% less time than the baseline, and sends no quicker. The baseline is still quicker at receiving one file, by 0.5 to 2.2 s. No relay left during these runs.

With the present build alone, beside two storms: one file onto a share took 42.6, 43.9 and 43.4 s. A change of 1 MB took 17.1, 17.1 and 17.3 s to send, and 34.8, 35.4 and 35.4 s to apply.

## Fast lines, and their memory

These ran alone, with `--seed` 1 to 3. During the third round, which also had two storms, the cores waited 782 s in all for their host.

| `batonlab far --size 3GB --link 1Gbit --rtt 80ms --relays 32 --uplink 300Mbit --dir .` | Sender | Recipient | Relays |
|---|---|---|---|
| Seconds | 34.0, 34.9, 35.9 | 29.1, 29.1, 29.9 | |
| Share of the line in the median second | 0.78, 0.77, 0.75 | 0.89, 0.90, 0.87 | |
| CPU-seconds a GB | 5.5, 5.7, 6.0 | 6.3, 6.2, 7.1 | 5.7, 5.8, 6.1 |
| Peak MB | 381, 382, 385 | 206, 207, 210 | 180, 173, 183 |

A relay's GB is one that it takes or passes on, 6.47 for each of the package's. The relays were sampled from `/proc` each second. I did not look for what holds this send under its line.

| `SIZE=8 scripts/ten-gigabit ./baton ./batonlab` | Sender | Recipient |
|---|---|---|
| Seconds | 19.2, 20.6, 33.6 | 10.5, 10.1, 10.1 |
| Share of the line in the median second | 0.35, 0.31, 0.21 | 0.83, 0.86, 0.72 |
| CPU-seconds | 42, 44, 48 | 19, 20, 23 |
| Peak MB | 757, 752, 523 | 657, 645, 651 |

The receive is under [the earlier 0.88 to 0.92](ten-gigabit.md), at the same CPU, and now misses 0.9 in every run. That build was not run beside it.

## Control traffic

`scripts/control-storm ./baton DIR storm` ran twice side by side, on eight cores each, in three rounds.

| Round | Relays' CPU-s for a delivery; the goal is 0.6 | Calls | Back at its pace; the goal is 15 s |
|---|---|---|---|
| 1 | 1.35, 1.36 | 345, 343 | 37, 35 s |
| 2 | 1.25, 1.21 | 344, 344 | 28, 28 s |
| 3, with the wait for the host | 1.58, 1.62 | 347, 349 | 31, 30 s |

None jammed, and all 2,400 commands ended well. A delivery takes about 65 more calls than [before](calm-keepers.md#with-all-the-mends-on-a-quiet-machine); I did not look at which.

## The model

`batonlab seeded`, on fresh seeds but for 9601 and 9602. No run broke a promise. `long` and the large `rush` take 24 to 29 minutes of a busy core for each seed.

| Scenario | Seeds | Figure | Now | [Before](figures-up-to-f6dab36.md) |
|---|---|---|---|---|
| `long` | 11601 to 11603 | worst send | 1.016, 1.015, 1.013 | 1.012, 1.015, 1.012 |
| | | worst receive | 1.005 each | 1.005 each |
| | 9602, the worst seed before | worst send; receive | 1.013; 1.005 | 1.015; 1.005 |
| `rush --crowds 5 --size 1TB --for 30s --lead 4m30s` | 11601, 11602 | p99 | 1.005, 1.005 | 1.005, 1.005, 1.006 |
| `rush --busy 0.6 --busy-outbound 0.2 --lead 5s` | 11601 to 11603 | worst | 1.004, 1.004, 1.004 | 1.004, 1.004, 1.003 |
| The same with `--crowds 0 --sends 2 --for 90s` | the same | worst | 1.009, 1.001, 1.002 | 1.009, 1.007, 1.005 |
| `rush --relays 400 --crowds 2 --lead 4m30s --punch 0.7 --size 1TB --for 30s` | 9601, 11602, 11603 | worst | 1.008, 1.004, 1.015 | [1.004 and 1.006](crowds.md#a-later-check-on-fresh-seeds), on 9601 |
| `crush` | 11701 to 11706, in pairs | a send's wait after 99%: median; worst | 4.7, 2.8, 3.5; 11.4, 10.4, 9.7 s | [2.8; 10.7 s](last-percent.md#fresh-seeds) |
| | | worst receive | 1.22, 1.21, 1.20 | 1.29 |
| `roomy-overload` | 11601 to 11603 | least share | 0.21, 0.17, 0.23 | 0.22, 0.21, 0.21 |

`long` lies on its goal of 1.015: two of the fresh seeds just miss it, and the old seed that missed it now meets it. Its sends still wait 21 to 24 s after their 99th percent, of which the line needs 18.

`long-double`, the rush of 400 recipients and the 20 GB on users' disks were not run again.
