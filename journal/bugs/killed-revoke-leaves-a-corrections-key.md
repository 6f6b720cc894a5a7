# A `revoke` that is cut short leaves a running correction's key to its person
- Rows: B6 (K11) of the list at bb3da490
- Scripts: killed-revoke-leaves-a-corrections-key
- Tests: none
- State: open
- Cost: none

A model read the code for the race that [the independent check](../independent-check.md) had met. That one is closed: `revoke` also writes to every version whose send has not ended, and a send looks for revocations before it names anyone (`sender/carry.go`).

What is left is a `revoke` that writes to the earlier version and gets no further. It is killed, or is an earlier release's, or its deputy is removed just then. The send carries the revocation over just before its handoff, and again just after. In between, the person can fetch the new version. A first script expected the gap to last the whole upload, and was wrong: baton collects no key before the handoff. A changed program could.

| Option | Why not |
|---|---|
| `revoke` writes to the later versions first | It must still look afterwards for one that began meanwhile, so the gap only moves |
| Record nodes give out no key of a version before its send's last step | A send that is killed after its handoff would leave a delivery that nobody can fetch |
| Record nodes ask the replaced version's record too | That is sound. It needs each node to judge the bars of a whole series, and an upgrade of all of them |

None was built. The same `revoke`, run again, ends the gap.
