# A rerun compared with a request that was saved too late, or not found
- Rows: A19, B10
- Scripts: rerun-after-other-exclusion-regrants, interrupted-rerun-forgets-expire, edit-leaves-dropped-recipient, second-edit-keeps-first, resume-ignores-edits, rerun-after-upgrade-regrants, rerun-for-nobody, touched-send-twice, interrupted-rerun-keeps-its-term, interrupted-rerun-forgets-revocation, rerun-through-link-regrants, rerun-through-last-link-regrants, more-regions-cancel-widened-upload
- Tests: TestEditsLeaveTheRecipientsThatTheLastOneNames, TestAnEditGivesTheFilesToThoseItNames
- State: mended
- Cost: optional fields in a send's journal; a first send reads the attempt of every journal in the home

Models that tested the connectors, files and reruns found it. Someone who was edited out or revoked still got the files, a mistyped term outlived its correction, and sends went to nobody or twice.

| Cause | Fix |
|---|---|
| The request was saved after the edits | Before them, the journal notes whom and which terms the run is changing. The next run settles those, whichever way it asks |
| Only those who were named already were revoked | A dropped key is revoked whether named or not |
| `Resume` returned before any edit | It applies terms, goes through the edit with `Edits`, and refuses other recipients without |
| A journal was found only by the same terms (earlier versions) or the same spelling of the path | If the command has none, the others are searched: by their own offer's terms, and by their real path |
| A new attempt replaced the one that was handed off | That is kept until the new one is handed off, and is back if the new one is given up |
| `Edits` left an upload behind if the command had its own | It cancels that |
| Everyone revoked counted only after the handoff | It counts before too, unless someone else was added |
| Times were compared with the first run's | The entries at the handoff are noted |
| Once a rerun had begun to change a term, the first command set its own again, also over a later `expire` | The journal notes which terms were asked for and which the record may have. If it has another, those commands leave it |
| The links that a send printed came from the record before its upload, so one might be revoked | It reads the record again |
| A delivery was forgotten once another package of the same paths was handed off, and with it whom it had revoked | The journal keeps the last delivery of each size, and a package of that size is refused if someone is revoked there |
| Regions were compared with the widened list | Covering the last request is enough |

Keying the journal by the real path was the obvious fix for links. It would lose the journal when a stable link is pointed at a drive's new mount point, so the real path is only a second way to find it.
It first resolved only the folders above the source, and a tester showed that a link to the source itself needs it too.
