# A download that filled its router could not reach the record
- Rows: C4
- Scripts: full-router-starves-the-record, census-fills-the-router
- Tests: TestItGivesWayOnceToCallsThatFail, TestASeekLeavesNoConnectionOpen
- State: mended
- Cost: while the record nodes don't answer, a download has 16 connections fewer, and at least 6; each audit by `custody`, and each search for holders or for a new epoch shakes hands anew

**Found** by a model that tried the fix for few connections. Commit da7122e has it too.

Behind a router of 32 connections, a download from 18 to 30 relays kept it full. Once it had lost its connections to the record nodes, no progress got on record, so past `--expires` the data was released under it.
That was seen at a time scale of 60, in about half of the runs.

| Cause | Fix |
|---|---|
| The download's own dials took the places of the calls, and too few were shut out for `watchRouter` | When its look at the record fails, it closes its dials and 16 flows until a look succeeds. It looks six times within the record's patience |
| While the record nodes were silent, it asked up to 32 relays for a new epoch, and kept each connection for 90 s | A seek closes its connections, in every role. So does a download's search for holders |
| A model that tried this fix found that `custody` and a repeated send kept a connection to each holder too, and so called them silent | They close each |

**What failed.** Giving way alone made it worse, 4 failures in 4: the seek took every place that was freed. I first blamed the search for holders. The bytes that each idle connection had received showed the seek.
