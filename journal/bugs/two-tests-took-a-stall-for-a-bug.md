# Two tests failed when record nodes stalled for a moment
- Rows: none (tests that failed now and then)
- Scripts: none
- Tests: TestOverloadRefusesOffersAndKeepsPromises, TestASilentSenderIsAbandoned, TestSignsOfLifeKeepAnUpload, TestAWithdrawnRecipientPinsNothing
- State: mended
- Cost: none

CI failed on the first two in one run. The program was right in both, so the tests were replaced. That the machine stalled is inferred.

**Overload.** The test wants every relay empty once all that was handed off has been received, and one still had 9.4 MB.
My first guess was the 4,096 bytes between the relay's count and its disk, and my second a release that an overtime held back. But 9.4 MB is one relay's part of one delivery.

[A burst can be granted more than fits](burst-passes-the-limit.md). The send too many uploads, waits for room, and exits 75 at its `--timeout`, and the relays keep its lots for the rerun. The test took every exit 75 for a send that had uploaded nothing.
That showed in none of 44 plain bursts, and in 1 of 25 with each record node paused again and again for up to 1.5 s.

The test now runs each such send again once there is room, and receives it. Then it wants the relays empty, as before.
A model that checked the change found that it let any number be admitted, so that is now bounded by the overshoot that the manual allows.

**The silent sender.** An upload was abandoned after 2 s of silence, and the test's busy sender had to get from its last sign of life to its certificate within that. It timed the disk.
That half is now a test of its own, with an hour's limit, which puts the nodes' clocks forward. It also checks that the silent upload is kept until then. It fails if a sign of life does nothing.

The test of a withdrawn recipient had the same 3 s between a grant and its certificate. It now sends them together.
