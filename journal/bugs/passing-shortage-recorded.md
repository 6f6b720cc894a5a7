# A receive that ran out of descriptors put `failed` on record
- Rows: none (a lead)
- Scripts: out-of-descriptors-records-failed
- Tests: its scripts
- State: mended
- Cost: none

**Seen** by a model that tested the documented limits. Every local error counted as one that no waiting cures, so the sender's hooks heard of a failure that the next run did not have.
A shortage of descriptors or memory, or on Windows a file that another program holds, now ends the run with exit 5 and no statement.
