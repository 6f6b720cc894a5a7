# Where the time goes in the main job, a third time

## The question

How far is the main job from its limit after the changes to shapes, repair, buffers and the engine? And was [its rise from 1.12 to 1.42](where-the-time-goes-2.md) the machines' fault or a regression?
That needs the released program and today's in turns on the same machines. It takes 150 as before: one for each user at 1 Gbit/s and each record node, and 103 for 2,000 relays.
