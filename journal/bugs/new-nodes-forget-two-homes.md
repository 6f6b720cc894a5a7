# New record nodes forgot that a key receives in two homes
- Rows: A12 (a lead)
- Scripts: none
- Tests: TestNewNodesKeepTheLeaseOfAKeyThatHasSigned
- State: mended; [a lease](../lease.md) has since replaced the locks and marks that are described here
- Cost: one optional field in a merge. A node that starts fetches each such live delivery from every peer, and a new one holds it for 30 minutes

A model that read the code gave the lead, and it repeated on the real programs: after all five nodes had got new disks in turn, the data was deleted under a paused download.

**Cause.** One home's progress replaces the other's on record, so each node [notes for itself](overtime-rested-on-passing-state.md) that it has seen two. No merge carried that note.

**Fix.** A starting node adopts it from any peer, together with the open proposals. So a liar can at most hold a release until 30 minutes after that start, or after the last progress.
Assuming two homes for every delivery that a node copies was not taken: it would delay most releases after each replacement.

**Wrong guess.** The Go test first passed without the fix. Its homes had signed different steps, and the record keeps one statement for each.
