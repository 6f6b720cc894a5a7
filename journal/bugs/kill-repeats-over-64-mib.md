# On busy cores a killed receive can fetch over 64 MiB twice
- Rows: none (a test that fails now and then)
- Scripts: none
- Tests: TestReceiveWithNoLimitResumesWithLittleFetchedTwice
- State: open: it was not repeated, and no change was tried
- Cost: none

Found by CI on busy cores, once: 70.4 MB of 1 GiB travelled twice, against the test's 67.1. The journal has two earlier cases, of [93 MB](../fetching.md) and [67.9 MB](../peak.md).

On four busy cores, five runs of da7122e gave 25, 28, 28, 43 and 42 MB. Five of the code with the read-back, at the same time, gave 36, 26, 29, 52 and 34.

**Cause, by reading.** The test counts two things, whose bounds add up to more than its limit. A kill loses the open pieces, which are 55 MiB once busy cores make the peers look far
(`engine/download/memory.go`). And ranges that look late are fetched again, up to 3.75% of the transfer, which is 40 MB here (`engine/sched/hedge.go`). A piece is noted in the ledger straight after its write, as before.
Narrowing either costs speed on slow holders or far links, and needs the simulated workloads to judge.
