# A rush on real processes

## The prediction

This was written before any real run, from `batonlab seeded rush-1500 --seed 7401 --seeds 2`.
The send has a stretch of 1.090 on seed 7401 and 1.087 on seed 7402, with 4.6% and 4.9% extra bytes, and about 731 holders.
The receives have a median of 1.009 and a worst of 1.016 on the first seed, and 1.010 and 1.024 on the second.
