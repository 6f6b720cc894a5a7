# A test of the spot check failed on a busy disk
- Rows: none (a test that failed now and then)
- Scripts: none
- Tests: none, since [the reading on was deleted](../what-was-checked.md) with its test
- State: mended
- Cost: none

It failed twice in busy runs, with a damaged lot still signed for, and in none of 60 runs alone.

The test had a relay read 12 MB past the cache, and a relay gives that 4 s at most. So the test timed the machine's disk, which other tests keep full of syncs.
That is inferred: a disk that takes 400 ms a call gives the same failure every time. A slow disk hiding damage was [a bug of its own](signature-counts-as-source.md).

The lots now lie in memory, with the same sizes and assertion. With the reading on taken out of the relay, 8 of 30 runs fail, since the first 8 MiB find the rest.
