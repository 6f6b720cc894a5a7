# `watch --once` failed twice for one end
- Rows: none (a lead)
- Scripts: none
- Tests: TestOnceTellsOfAnEndAsItRunsAndFailsOnlyThen
- State: mended
- Cost: none

A model gave the lead, and it repeated at once. A delivery that the key had signed for elsewhere was cancelled during the watch's download. That run exited 3 with no event, and the next told `ended` and exited 3 again.

**Cause.** [The second look](once-fails-for-what-is-taken-back.md) acted only on a revocation or the standing `cancelled`. A delivered one keeps its standing.

**Fix.** It acts on every end. The first run still exits 3, since the files are not in its folder, and such a `cancel` only frees space.
