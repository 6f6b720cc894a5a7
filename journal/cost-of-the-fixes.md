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

## After the second group of fixes

The same method, at commit f321db67. By then every download took a lease.

| Folder | Command | 9f0f77b | f321db67 |
|---|---|---|---|
| 2 GiB in 64 files, 8 rewritten | send | 2698, 2852, 3078 | 2592, 2903, 2790 |
| | receive | 1108, 1239, 1425 | 1147, 1270, 1305 |
| | correction | 3538, 2303, 2745 | 2247, 2396, 2908 |
| | update | 3178, 1578, 1857 | 2281, 1694, 1527 |
| 200 MiB in 20,480 files, a tenth rewritten | send | 1040, 574, 633 | 674, 768, 774 |
| | receive | 1476, 1199, 1286 | 1425, 1250, 1404 |
| | correction | 1055, 1232, 1440 | 1304, 1414, 1495 |
| | update | 3916, 3413, 4009 | 4050, 3773, 4747 |
| 20 KiB in 2 files, one rewritten | send | 59, 56, 75 | 65, 57, 74 |
| | receive | 74, 78, 86 | 85, 71, 89 |
| | correction | 117, 119, 140 | 200, 167, 210 |
| | update | 127, 132, 155 | 159, 130, 157 |

The tiny correction now takes 50 to 80 ms more. The update of many files was slower in each turn, by 3 to 18%. The large receive's earlier gap did not show again.

## The fixes after bb3da490

`batonlab bench --size 2GB --files 1000 --recipients 2` ran on a quiet machine of 32 cores, three times for each build and in turns. It has eight equal relays, so it shows neither a slow region nor the stricter admission.

| | bb3da490 | With the fixes |
|---|---|---|
| Handoff, s | 2.55, 2.53, 2.85 | 2.38, 2.72, 2.76 |
| Fetch, s | 2.27, 2.01, 2.11 | 2.18, 2.15, 2.11 |
| Bytes sent, over the package | 1.099 to 1.101 | 1.099 to 1.102 |
