# Three events missed what had happened in between
- Rows: new
- Scripts: second-revocation-of-a-team-has-no-event, received-event-omits-that-it-is-replaced, new-folder-reuses-an-events-id
- Tests: TestEachRevocationOfATeamHasAnEvent, TestReceivedTellsOfACorrectionThatCameDuringTheDownload, TestASecondArrivalHasANewIDInAnotherFolderToo
- State: mended
- Cost: one more look at the record after each download of a watch. A team that was revoked in steps gets one more event after the upgrade

A model found all three by reading how events get their ids. Commit 9f0f77b has them too.

- **A team's second revocation** had no event if the team had come back with other members. The id had the time of the member who was revoked first. It now has the time of the last. A team that is revoked at once keeps its old id, so an upgrade does not repeat its event.
- **`received` lacked `replaced_by`** if the correction came during the download, since looks pass over the delivery that is being fetched. Letting them renew it would have missed `--once`, which looks only once. So the watch reads that record after the download.
- **A second `arrived` had the first one's id** if the watch had moved to another folder. Whether an event is news still goes by the folder, but its id now counts what the same hooks heard of all folders.
