# A removed deputy's finished edit was called a failure
- Rows: new
- Tests: TestADeputyWhoIsRemovedDuringHerEditIsToldTheTruth, TestDesksAreJudged, TestOnlyTheRightRefusalIsExcusedAtADesk, TestARemovedDeputysRevocationBesideAnUnfinishedCorrection
- State: partly: she still exits 1 if her revocation could not reach an unfinished correction, or if the removal never ends
- Cost: a deputy's `revoke` and `cancel` read the record once more. One new call. A deputy who is removed just after her write waits up to a minute for that removal to end

The checked runs under faults found it, after the fix in small-false-words.md. That fix made every "no such delivery" after a write exit 1, and its author had not run the long tests.

It covered two cases. If only the read for the closing status fails, the edit is whole and checked. It now exits 0, and shows the record that its check had read.
If the removal comes before the checks, she can't know whether another edit has outranked hers, or whether a correction escapes her revocation. Exit 0 would promise both, and exit 3 would call it refused, so exit 1 stayed at first.
The lab's checker was loosened to accept that, which was wrong. It has its earlier rule again.

The first idea was to exit 0 whenever the edit itself returned no error. But a removed deputy's list of versions is empty, with no error, so her `revoke` would have skipped a correction in silence. It now checks last that she is still a deputy.

**The rest.** No choice of exit code could be true while she lacked the knowledge, so the record nodes now give it to her: her own statements, whether something outranks them, and the ids of the package's other live versions. Her command goes on with the record that she last saw plus those statements, and so also prints the links that she has added.
She must wait until the removal is settled. A removal that saw her edit as unfinished may overrule it even after her write.

She exits 0 if the edit stands, and 1 if it is overruled. She also exits 1, and is told why, if a correction was under way in which she can no longer revoke, or if the removal never ends.

A tester found that her `cancel` then said nothing of a version that stays. It now names the versions that the nodes give (removed-deputys-cancel-hides-a-live-version, TestARemovedDeputysCancelNamesTheVersionThatStays).

**Why the two cases of exit 1 stay.** Exit 0 promises that a revocation holds in every unfinished correction, and exit 3 that nothing has changed. Neither is true there. These ways out were weighed, and none was built:
- Revoking in the correction first only moves the gap, since two records can't be written at once.
- The removal could carry her revocation over. But she can't tell it from a removal by 9f0f77b, which does not, and a removal that has stopped does neither.
- Letting her finish breaks the promise that a removed deputy's new edits take no effect.
