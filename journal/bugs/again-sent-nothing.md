# `send --again` reported an old delivery
- Rows: none (found in this round)
- Scripts: none
- Tests: its scripts, TestAgainSendsAnewThoughTheFirstSendFailedAfterItsHandoff
- State: mended
- Cost: one optional field in a send's journal

**Found** by a model that tested the commands. A send had handed off and then failed on its `--mhl` list. After the data was deleted, `send --again` exited 0 with that delivery.

**Cause.** `--again` began anew only if the journal said that a run had ended well. Otherwise it took the attempt for its own, interrupted one.

**Fix.** The journal says whether the attempt was begun with `--again`. One that has a certificate is gone on with only then, and while its data is there.
Noting the handoff before the list would have made an interrupted `--again` upload twice.
