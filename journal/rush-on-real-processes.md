# A rush on real processes

## The prediction

This was written before any real run, from `batonlab seeded rush-800 --seed 7401 --seeds 2`.
The send has a stretch of 1.090 on seed 7401 and 1.079 on seed 7402, with 4.8 to 4.9% extra bytes. The receives have a median of 1.011 and a worst of 1.018.
