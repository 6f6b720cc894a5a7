# On busy cores a killed receive could fetch over 64 MiB twice
- Rows: none (a test that failed now and then)
- Scripts: none
- Tests: TestReceiveWithNoLimitResumesWithLittleFetchedTwice
- State: mended
- Cost: a download from under 55 near holders has fewer pieces open, down to 40; its speed was not measured

Found by CI on busy cores, once: 70.4 MB of 1 GiB travelled twice, against the test's 67.1. The journal has two earlier cases, of [93 MB](../fetching.md) and [67.9 MB](../peak.md).

**Cause.** The test counts two things. A kill loses the open pieces, and ranges that look late are fetched again (`engine/sched/hedge.go`).
A log of both in nine runs at a load of 200 to 350 showed the window at its floor of 55 MiB throughout, often with 54 lent, and up to 7 MiB of late ranges. That left 2 MiB for the damaged piece and all frames.
Those runs passed, with 24 to 49 MB, since a kill seldom meets a window that has all arrived.

**Fix.** The floor is now the 40 MiB that a near upload also gets by with. That leaves three times the most waste that was seen.
It is a margin and no proof: late ranges may take 3.75% of a transfer, and the window follows the round trip, as [the manual](../../docs/design/data-path.md) says.
