# What the fixes after 9f0f77b cost

Commits 9f0f77b and d47b09c0 ran in turns, three times each, on a quiet machine with 32 cores. Each run started `baton dev up --relays 6` on loopback and sent a folder of random files to one recipient. It then rewrote some files, sent a correction, and updated the copy with `--overwrite`. The files fitted in the page cache. Cells are milliseconds for the whole command.

| Folder | Command | 9f0f77b | d47b09c0 |
|---|---|---|---|
| 2 GiB in 64 files, 8 rewritten | send | 3047, 3092, 4209 | 3728, 3840, 2961 |
| | receive | 1289, 4818, 1483 | 1284, 4625, 3683 |
| | correction | 3185, 4384, 2494 | 2511, 3802, 4174 |
| | update | 3488, 1680, 1674 | 1402, 2044, 2994 |
| 200 MiB in 20,480 files, a tenth rewritten | send | 1118, 1764, 721 | 750, 665, 2205 |
| | receive | 1490, 1512, 1211 | 1342, 1219, 1748 |
| | correction | 1189, 1694, 1215 | 1464, 1076, 1529 |
| | update | 3979, 4164, 3735 | 4384, 3666, 4798 |
| 20 KiB in 2 files, one rewritten | send | 67, 69, 64 | 67, 61, 166 |
| | receive | 85, 91, 83 | 83, 83, 98 |
| | correction | 140, 153, 129 | 189, 172, 178 |
| | update | 150, 156, 141 | 145, 153, 150 |

Only the tiny correction is clearly slower, by about 40 ms. It now lists the sender's deliveries and counts its borrowed lots. The other ranges overlap, but they are so wide that they could hide a cost of tens of percent. The large receive's median is 3.7 s against 1.5 s.

Two costs can't show on loopback with cached files. Each send has at least one more round trip. An update reads each replaced file once more, so a small change to one huge file takes two reads instead of one.
