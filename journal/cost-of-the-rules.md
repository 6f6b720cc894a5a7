# What the new rules and the seam cost

The rules that replaced f6dab36's guesses, and the [seam](sources-and-destinations.md) between the roles and the disk, should make no plain transfer slower. So commits f6dab36 and 065ce790 took turns on a quiet machine of 32 cores, three times each.

`SIZE=1200 MEMORY=400 scripts/true-size CASE...` ran its five cases side by side. Cells are the seconds of the whole command. The line needs 24, and one read of the file 16.

| Case | f6dab36 | 065ce790 |
|---|---|---|
| `send:frames:local:1.5` | 24.9, 24.9, 24.8 | 24.9, 24.8, 24.9 |
| `receive:frames:local:1.5` | 26.5, 25.6, 27.4 | 27.4, 25.7, 27.9 |
| `receive:file:local:1.5` | 25.5, 25.7, 25.4 | 26.3, 25.5, 25.6 |
| `send:file:local:1.5:version` | 17.5, 17.0, 17.1 | 17.1, 17.0, 17.1 |
| `receive:file:local:1.5:version` | 52.2, 51.5, 51.9 | 35.4, 34.7, 35.0 |

The update's gain is from [reading the old file once](keeping-old-files.md): the disk's counters show 1.00 reads in place of 2.00. That is 2.2 times one read, where the goal is 2.1.

| `batonlab bench --size 2GiB --relays 6` | f6dab36 | 065ce790 |
|---|---|---|
| Send, s | 3.72, 3.67, 9.71 | 4.31, 3.02, 8.06 |
| Receive, s | 1.06, 1.58, 1.73 | 1.48, 1.30, 1.73 |
| Sender's CPU, s | 7.9, 7.5, 9.3 | 8.4, 7.8, 10.0 |
| Recipient's CPU, s | 5.5, 5.6, 6.7 | 5.8, 6.1, 6.8 |
| All relays' CPU, s | 22.2, 21.3, 26.4 | 23.1, 23.1, 27.7 |
| Record nodes' CPU, s | 0.46, 0.58, 0.86 | 0.71, 0.70, 1.07 |

In the third pair the machine's cores waited for their host, 55 s and 182 s in all, against under 7 s in the others.

The ranges overlap in every row but the update's. Yet the frames' receive was slower in each pair, by 0.1 to 0.9 s, and so was every role's CPU: by 2 to 9% for users and relays, and by a fifth or more for record nodes. The record nodes now [read each commit back](file-under-its-name.md), which may explain theirs. The others' rise was not traced, and the changes were not timed apart.
