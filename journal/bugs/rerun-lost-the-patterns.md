# After a rerun with other patterns, a correction denied having any
- Rows: new; caused by a fix
- Scripts: rerun-makes-a-correction-forget-its-patterns, rerun-drops-a-pattern-for-the-correction, upgraded-rerun-drops-the-patterns, resumed-upload-drops-a-pattern, restored-home-claims-to-keep-unknown-patterns, second-rerun-forgets-kept-patterns
- Tests: TestExclusionsHoldForForksAndAfterARerun, TestPatternsGiveWayOnlyToThoseThatIncludeThem
- State: mended
- Cost: none

A model repeated a finished send with one more `--exclude`, which took the same files. The correction then exited 2, since "this home has not kept the patterns". It came with the inheriting of patterns.

The rerun stored the hash of its patterns, but only an upload stored the patterns. A rerun that adds patterns now stores them first.

My first form stored any rerun's patterns, since I took the latest command for the user's wish. A model then reran with one pattern less while the private folder was away, and the correction sent that folder. After such a rerun, the correction asks as before.

The next tester reran a send of 9f0f77b with no pattern. That replaced the hash, which was the only sign that there had been patterns. The rerun now notes that they are unknown.

A third found that a resumed upload still overwrote the patterns with fewer, that a restored home ignored the new note, and that a second rerun set it needlessly. Uploads and reruns now share one rule: patterns give way only to ones that include them. Only its script tests the restored home.
