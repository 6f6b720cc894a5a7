# A long list called its older deliveries unknown
- Rows: T6, K2
- Scripts: none
- Tests: TestLimitsAndAge with `-full`, TestALongListOnASlowLineGetsEveryVerdict
- State: mended
- Cost: `inbox` and `sent` of over 16 live deliveries can take longer than 15 s, while verdicts keep coming

**Found** by the search of limits at its full size, on a busy machine: `inbox` of 1,024 deliveries behind the slow link found 746 safe, and `sent` all of them.

**Cause.** All verdicts of a list shared 9 s, beside the time for their bytes. Moments in which the process got no core are not covered by bytes, so they added up, and what was left at the end became `unknown`.
That this is what the search met is inferred. A script starved `inbox` of 320 deliveries, and got 205.

**Fix.** In a list of over 16 live deliveries, each verdict gives the list three more seconds, as each record does. A short list, and one whose relays are silent, end as soon as before.

At first a verdict did that only while deliveries had yet to be begun, so the last 16 shared three seconds. The test in fake time showed it: with round trips of 0.6 s, the oldest 9 to 12 deliveries of a list of 112 were called `unknown`.
