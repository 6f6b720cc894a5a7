# `long` on real machines

## The question

Do sends and receives of half an hour meet their goals of 1.015 and 1.01 on real processes, and if not, what takes the time?
The [last run](long-sends.md#on-real-machines) had 1.058 and 1.039, on machines that were short of CPU, and could not say why.
Its 122 hosts keep about 440 GB on disk at once, with true timers, for 48 minutes. One machine here has neither that disk nor the quiet cores.
It takes 78 machines of two cores, so that no machine has over 25 GB to keep.
