# A measured line was a hundred times too fast, or so slow that repair stopped
- Rows: A9 of the list at bb3da490
- Scripts: neighbour-inflates-the-measured-line, blip-in-a-test-upload-stops-repair
- Tests: TestNoFewSocketsMakeTheMeasuredSpeed, TestATestUploadPassesOverItsOwnSiteUnlessAllAreThere, TestALowTestHoldsBackNoSending, TestTheCountedSpeedEndsWithinAFifthOfTheLine
- State: mended
- Cost: a test with an outlying peer runs twice, so up to 200 MB. A line on which one peer truly takes most is underrated. A relay whose line is slower than its `--uplink`, or than 20 Mbit/s, is held back only by the queue that it causes, as before lines were measured

A model found the first two on real processes, and another the third by reading.

| What showed | Cause | Fix |
|---|---|---|
| Two volunteers in one house measured 1.8 to 3.2 Gbit/s on a line of 20 Mbit/s | A test summed all connections, and preferred the fastest peers | It passes over its own subnet, counts no socket beyond four times its median one, and runs again without such peers |
| An outage of 5 s made 50 Mbit/s count as 10 kbit/s. No lot got a second copy in 150 s | Any rate above 0 stood, here that of a health check over loopback. Repair was held to four fifths of it | A test in which the line stood still is discarded. The relay's own sending never goes by a lower measurement |
| A line of 65 counted as the declared 100 for good, and was tested hourly | The measured speed lags by up to a fifth, and then confirmed `--uplink` within another fifth | The best test itself is compared |

The first version went only by the test's own sockets. On a full line of 2 Mbit/s a download crowded those out for 2 s, so the test looked like an outage, and the download like a neighbour. Now the whole line must have stood still, and no socket under 20 Mbit/s is left out.

**Not taken.** Capping a socket at four times the median, in place of leaving it out, still gives 47 for 20 Mbit/s among four peers. Leaving it out without a second run reads next to nothing, since a neighbour takes the test's 100 MB before the others have sped up. Counting only the test's own sockets would underrate every busy relay. Confirming a fall by a second test would leave an overstated line in force for another hour, and a low figure now costs only room.
