# A `revoke` that is cut short leaves a running correction's key to its person
- Rows: B6 (K11) of the list at bb3da490
- Scripts: killed-revoke-leaves-a-corrections-key
- Tests: none
- State: open
- Cost: none

A model read the code for the race that [the independent check](../independent-check.md) had met. That one is closed: `revoke` also writes to every version whose send has not ended, and a send looks for revocations before it names anyone (`sender/carry.go`).

What is left is a `revoke` that writes to the earlier version and gets no further. It is killed, or is an earlier release's, or its deputy is removed just then. The send carries the revocation over only before its handoff, and a recipient can collect the key during the upload.

| Option | Why not |
|---|---|
| The send also looks during its upload | It narrows the gap, and a `watch` collects a key within seconds |
| `revoke` writes to the later versions first | It must still look afterwards for one that began meanwhile, so the gap only moves |
| Record nodes give out no key of a version before its handoff | Recipients could no longer follow an upload, and old nodes would go on giving it |
| Record nodes ask the replaced version's record too | That is sound. It needs each node to judge the bars of a whole series, and an upgrade of all of them |

None was built. The same `revoke`, run again, ends the gap.
