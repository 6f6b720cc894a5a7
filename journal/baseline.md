# The baseline

Later versions are measured against commit `1233a49`, the first on which the whole job was seen to
work. Build it, and pass it to `batonlab bench --baton`.

## Figures

One run each, from a fresh clone, on 8 relays and 5 record nodes on one machine: 32 Xeon cores, one
virtual disk. Other builds and test clusters kept the load average between 80 and 135 meanwhile. So
the bytes and the memory can be trusted, but the times and the CPU are too high by an unknown factor.
Compare only with runs of this commit taken in turns on a quiet machine.

| `batonlab bench` | `--size 100MB` | `--size 300MB --files 200 --recipients 2 --kill 2` | `--size 5GB` |
|---|---|---|---|
| Handoff | 0.91 s | 2.07 s | 17.2 s |
| Fetch | 0.83 s | 2.85 s | 12.7 s |
| Sent, times the package | 1.1062 | 1.1003 | 1.0970 |
| Received | 1.0063 | 1.0132 | 1.0023 |
| Stored | 3.346 | 3.317 | 3.300 |
| CPU: sender | 1.2 s | 2.4 s | 25.9 s |
| recipient | 1.1 s | 3.1 s | 23.7 s |
| all relays | 7.1 s | 16.3 s | 156 s |
| all record nodes | 1.5 s | 2.3 s | 4.0 s |
| Peak memory: sender | 140 MB | 248 MB | 364 MB |
| recipient | 102 MB | 175 MB | 243 MB |
| largest relay | 69 MB | 85 MB | 107 MB |

The demo took 7.3 s from the clone and 3.7 s as an installed program run from `/`. Its very first run,
as the load average climbed towards 200, took 21.8 s, and the next 2.0 s.

## What the figures say

Parity alone makes the upload 70/64 = 1.094 times the package. All else costs 1.2% more at 100 MB and
0.3% at 5 GB, so the bound of 1.12 has least room at its small end, and the test uses that size.
The sender's 5.2 CPU s a GB and the recipient's 4.7 are far from the goal of 1.5; how much of that is
the load was not measured here.
