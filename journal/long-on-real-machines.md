# `long` on real machines

**Both goals are missed, and by more than last time: the worst send had 1.151 and the worst receive 1.141.** The medians were 1.038 and 1.017.
The two worst shared a virtual machine whose host withheld 35% of its CPU. Withheld CPU explains nearly all of the receives' miss. It explains only part of the sends', which would still have about 1.022.
All 44 transfers ended, every download had the right bytes, and the checker found no broken promise in 79 commands.

## The question

Do sends and receives of half an hour meet their goals of 1.015 and 1.01 on real processes, and if not, what takes the time?
The [last run](long-sends.md#on-real-machines) had 1.058 and 1.039, on machines that were short of CPU, and could not say why.
Its 122 hosts keep about 440 GB on disk at once, with true timers, for 48 minutes. One machine here has neither that disk nor the quiet cores.
It takes 78 machines of two cores, so that no machine has over 25 GB to keep.

## The method

```sh
batonlab play long --seed 2001 --table --plain-tcp --worst 50 --baton ./baton --own-network --mtu 9000 --machines ... --self N
```

The program was an ordinary build of commit 31173ad3, and the workload was unchanged. A model ran it **once** and read the result. Three relays left for good, and three rebooted.
Round trips were 10, 80, 160 and 250 ms. A machine had up to three hosts, which reach each other without that delay. A packet lasts a millisecond on its line, so it has 1,500 to 9,000 bytes.
Times are rough: tunnels share the machines' cores, and the cores' speeds differed twofold. For the first 31 minutes, [the main job](where-the-time-goes-3.md) ran on 150 further machines of the same pool, and may have shared their hosts.
The users lost about as much CPU after it had ended.

## The result

| Median, worst | Now | The last run | The model, with this seed | Goal |
|---|---|---|---|---|
| 8 sends of half an hour | **1.038, 1.151** | 1.031, 1.058 | 1.011, 1.011 | 1.015 |
| Their extra bytes | 0.8%, 1.0% | 0.9%, 1.7% | 0.6%, 0.8% | 1% |
| 27 receives of half an hour | **1.017, 1.141** | 1.015, 1.039 | 1.004, 1.005 | 1.01 |
| Their extra bytes | 0.4%, 0.4% | 0.3%, 0.4% | 0.3%, 0.4% | |

No send met its goal, and two receives did. The last run had other machines and an older program, so this is no comparison of the two programs.
A client peaked at 402 MB of memory, and a relay at 238 MB.

## What stands in the way

**First, CPU that the machines' hosts withhold.** The median user lost 8 or 9% of it. Stretch follows that share with a correlation of 0.97 among the receives and 0.99 among the sends, or 0.92 and 0.73 without the worst.
The same shows within each transfer. Here is a line's rate in a second, over its own rate in the seconds with under 5% withheld:

| CPU withheld in that second | under 5% | to 10% | to 20% | to 30% | more |
|---|---|---|---|---|---|
| Senders: share of the seconds | 54% | 14% | 12% | 7% | 14% |
| Their rate | 100% | 99.2% | 97.7% | 95.4% | 86.0% |
| Recipients: share of the seconds | 57% | 13% | 11% | 6% | 12% |
| Their rate | 100% | 99.8% | 99.1% | 97.2% | 83.7% |

baton was not short of cores: a user's process took 0.03 to 0.07 of one. The machines were 22 to 67% busy, counting the withheld time, the tunnels and the lab. Disks cost the users nothing, and the holders' uplinks were 43% in use.
My guess is that the lab's line itself stands still. It is a token bucket in the same machine, with a burst of 2 ms, so it can't make up for a longer pause. I did not test that.
Plain TCP had medians of 1.059 up and 1.021 down on these lines, but its 20 s are too short to tell.

Had every second run at its user's rate of the quiet seconds, the receives would have had 1.005 to 1.011, with 26 of 27 within the goal. **That is an estimate, and no result.**

**Second, the sends miss without it too.** The same estimate gives them 1.019 to 1.025, and 1.035 for the worst, which had only 100 quiet seconds. Of the median's 2.2 points:

| Points | Went to |
|---|---|
| 0.8 | extra bytes |
| 0.2 | an idle line: 0.5 to 1.6 s at the start, and 2.0 to 4.7 s at the end |
| 1.2 | **not separated**: TLS, frames, pings and handshakes on about 135 connections, what TCP sent again, and pauses of the holders' machines |

The line's counter can't split the last row. It counts the headers of the small packets, and a recipient's also counts what the line then drops, so a full line reads over 100%. For that reason the lab's "seconds lost to more bytes" are too high here.
A capture of one sender's packets would split it.

## Wrong guesses

- The last entry said that the next run needs two cores a machine. They did not help: the trouble is withheld time, and not too few cores. The next run needs machines with cores of their own, or lines that are shaped outside them.
- I expected the idle end of a send to matter, as it does in short ones. It is 0.2 points.

## All transfers

The first send of 200 Mbit/s comes before the peak, and the receives of 200 Mbit/s after it. They are shorter, and the goals are not for them.

| What | Mbit/s | Region | Needs, s | Stretch | Extra bytes | CPU withheld | Estimate without that |
|---|---|---|---|---|---|---|---|
| send | 12 | 0 | 1800 | 1.027 | 0.8% | 6% | 1.021 |
| send | 36 | 2 | 1800 | 1.030 | 1.0% | 6% | 1.022 |
| send | 28 | 2 | 1800 | 1.033 | 0.9% | 7% | 1.024 |
| send | 52 | 2 | 1800 | 1.038 | 0.7% | 6% | 1.020 |
| send | 24 | 2 | 1800 | 1.039 | 0.8% | 9% | 1.019 |
| send | 44 | 1 | 1800 | 1.039 | 0.7% | 8% | 1.025 |
| send | 16 | 0 | 1800 | 1.045 | 0.9% | 9% | 1.023 |
| send | 20 | 2 | 1800 | 1.151 | 0.7% | 34% | 1.035 |
| send | 200 | 0 | 270 | 1.043 | 2.1% | 10% | |
| receive | 30 | 1 | 1800 | 1.007 | 0.4% | 3% | 1.006 |
| receive | 30 | 1 | 1800 | 1.008 | 0.4% | 3% | 1.007 |
| receive | 30 | 1 | 1800 | 1.011 | 0.3% | 5% | 1.007 |
| receive | 30 | 0 | 1800 | 1.012 | 0.4% | 6% | 1.008 |
| receive | 30 | 1 | 1800 | 1.012 | 0.4% | 5% | 1.006 |
| receive | 30 | 1 | 1800 | 1.012 | 0.4% | 5% | 1.006 |
| receive | 30 | 1 | 1800 | 1.012 | 0.4% | 6% | 1.007 |
| receive | 30 | 1 | 1800 | 1.012 | 0.4% | 8% | 1.006 |
| receive | 30 | 1 | 1800 | 1.013 | 0.4% | 6% | 1.007 |
| receive | 30 | 1 | 1800 | 1.013 | 0.4% | 9% | 1.007 |
| receive | 30 | 0 | 1800 | 1.015 | 0.4% | 9% | 1.006 |
| receive | 30 | 2 | 1800 | 1.015 | 0.4% | 5% | 1.006 |
| receive | 30 | 0 | 1800 | 1.016 | 0.4% | 10% | 1.007 |
| receive | 30 | 0 | 1800 | 1.017 | 0.4% | 7% | 1.007 |
| receive | 30 | 0 | 1800 | 1.018 | 0.4% | 7% | 1.007 |
| receive | 30 | 1 | 1800 | 1.019 | 0.4% | 8% | 1.007 |
| receive | 30 | 2 | 1800 | 1.019 | 0.3% | 10% | 1.006 |
| receive | 30 | 2 | 1800 | 1.021 | 0.3% | 9% | 1.007 |
| receive | 30 | 1 | 1800 | 1.027 | 0.4% | 12% | 1.008 |
| receive | 30 | 2 | 1800 | 1.031 | 0.4% | 10% | 1.008 |
| receive | 30 | 1 | 1800 | 1.035 | 0.4% | 11% | 1.008 |
| receive | 30 | 1 | 1800 | 1.054 | 0.4% | 15% | 1.007 |
| receive | 30 | 1 | 1800 | 1.055 | 0.4% | 15% | 1.008 |
| receive | 30 | 2 | 1800 | 1.060 | 0.4% | 18% | 1.007 |
| receive | 30 | 0 | 1800 | 1.067 | 0.3% | 14% | 1.005 |
| receive | 30 | 2 | 1800 | 1.077 | 0.4% | 21% | 1.008 |
| receive | 30 | 2 | 1800 | 1.141 | 0.4% | 35% | 1.011 |
| receive | 200 | 0 | 468 | 1.011 | 0.3% | 4% | |
| receive | 200 | 0 | 144 | 1.015 | 0.4% | 3% | |
| receive | 200 | 0 | 216 | 1.018 | 0.3% | 8% | |
| receive | 200 | 2 | 180 | 1.027 | 0.4% | 18% | |
| receive | 200 | 1 | 324 | 1.030 | 0.8% | 7% | |
| receive | 200 | 1 | 252 | 1.040 | 0.6% | 17% | |
| receive | 200 | 2 | 396 | 1.042 | 0.3% | 17% | |
| receive | 200 | 0 | 108 | 1.085 | 0.6% | 30% | |
