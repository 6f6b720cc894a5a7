# On a busy machine, `sent` and `inbox` overrun their time and call every delivery unknown
- Rows: D7 (K19)
- Scripts: starved-list-overruns-its-time, starved-list-is-slow-to-exit
- Tests: TestAListedRecordIsNotDownloadedAgain, TestAStarvedProgramKeepsItsDeadline
- State: partly: a query now gives up in time, but with a fiftieth of a core or less it can be slow to exit
- Cost: a client keeps up to 64 listed records in memory until their next read. A starved query exits 75 where it might have answered late, and needs `--timeout`. A query wakes 40 times a second

A model's independent checker found it: one list in 70 took over 17 s on a machine with a load of 200. The script repeats it by letting `sent` run for only a fiftieth of the time.

**Cause.** A query's 11 s leave out the time for checking signatures, and the time for the answers' bytes on the slowest line. A process that gets no core reads its bytes late, and so is given that time too. The relays' handshakes and proofs are not left out, so the verdicts can still miss the longer deadline, all together. A list also downloaded and verified every record twice, once for the list and once for its verdict.

**The first step.** The second read now only confirms the entries of the first. For 28 deliveries, the list's CPU time fell from 1.3 to 1.15 s.

**What failed.** I also let the verdicts begin in turns, as a starved record node takes its callers, so that some would end in time. The table has `sent` of 12 deliveries, in two runs on a loaded machine.

| Pause after each 2 ms | Before | With both changes |
|---|---|---|
| 50 ms | 14 and 15 s, all judged | 12 and 14 s, all judged |
| 75 ms | 20 and 21 s, 1 judged | 16 s twice, 2 and 4 judged |
| 100 ms | 27 and 23 s, none judged | 18 and 24 s, none judged |

The turns showed no clear gain of their own, so I took them out. A third of what remains is TLS handshakes, and shortening that is speed work.

Two other ways were not built. Starting the verdicts' 9 s after the records are read would make the overrun longer. Counting the checks against the 11 s would keep the limit, but a slow computer could then never read a large record.

**Fix.** A query now adds up the gaps of over 75 ms between the ticks of a 25 ms timer. While those are over half of its time, nothing is excused. A slow line or a slow computer leaves no such gaps, and keeps its extra time.
Taking the gaps off the excused time was not chosen: a slow line goes on filling the buffers during a gap, so a mildly busy machine would have failed a long read.

That alone passed the script, but only by luck: timed again, lists took up to 15.8 s, of which 3 to 4 s went to ending some 400 goroutines. So a starved query also gives up earlier, by up to a quarter of its time.

**What is left.** The check of a reply can't be interrupted, and a list waits for all that have begun. At a load of about 120, pauses of 50 and 80 ms gave lists in 13 to 14 s. Pauses of 100, 200 and 400 ms gave exit 75 after 15 to 16, 27 and 47 s.

The fix makes no list faster. A test that needs a list to succeed still fails on a machine that is starved like this.
