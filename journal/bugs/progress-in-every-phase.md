# A receive that checked or copied what was there signed no progress
- Rows: A12 (the recipient's side)
- Scripts: no-overtime-while-replacing
- Tests: TestAReceiveThatOnlyChecksWhatIsThereSignsProgress
- State: mended
- Cost: one more statement for a receive of over half a second, and one for each ten minutes of work on its own disk

Found by a model that tested custody and terms. `receive --overwrite` worked on a slow disk from the handoff on, and the data expired under it.

**Cause.** Only the filling of files signed progress. For terabytes, the phases before it take hours, and so does the read-back after it.

**Fix.** One reporter runs for the whole receive, also for one who has signed already. It signs once the destination has passed its checks, or after five seconds of work,
and again while anything advances. A statement that fails is tried again after a tenth of the usual pause.
It takes its sequence numbers above those that the lookout has seen, so a second command can't outrank it for long; that had been a lead.

**Wrong guess.** The first test waited for the state `receiving`, which collecting the key gives by itself. It now starts from `failed`, which only progress outdates.

The statement at step 0 makes 22 the most that one recipient has on record, as it was for a delivery that expires. The tests of a resumed receive allowed 21, and now allow 22.
