# A download that fills its router can't reach the record
- Rows: C4
- Scripts: full-router-starves-the-record
- Tests: its scripts
- State: open: no fix was tried yet
- Cost: none

**Found** by a model that tried the fix for few connections. Commit da7122e has it too.

Behind a router of 32 connections, a download from 18 to 30 relays keeps it full. If it loses its connections to the record nodes, its own dials take their places. No progress gets on record, so past `--expires` the data is released under it. That was seen at a time scale of 60.

**Cause, by reading.** `watchRouter` wants more holders shut out than such a network has, and does not count calls to record nodes that time out. The download could give up some flows when those do.
