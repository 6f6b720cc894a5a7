# Where the time goes in the main job, a fourth time

## The question

Placement, admission and the shapes of small networks have changed since [the third table](where-the-time-goes-3.md). What did that cost the main job, and where do the sender's last seconds and further bytes go now?
One machine can't carry 40 recipients at 1 Gbit/s and 2,000 relays, so this takes the same 150 machines as before.

A second question needs one machine of 32 cores: what holds a send at 10 Gbit/s to a third of its line?
That machine left a third: with three copies its relays and the lab fill all its other cores, so what does the sender reach when the relays have machines of their own? That takes 8 cores for each user, and 16 machines for the 32 relays.
A fourth needs true timers and 440 GB of disk, and so 78 machines [as before](long-on-real-machines.md): do the sends and receives of `long` meet 1.015 and 1.01 now?
