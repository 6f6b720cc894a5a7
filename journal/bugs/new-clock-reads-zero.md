# New record nodes released a delivery under its download
- Rows: new
- Scripts: none
- Tests: TestADownloadKeepsTheDataWhenItsTermChanges
- State: mended
- Cost: none

**Found** by a model that checked clients' records under load, and that also wrote the fix. A download was past its `--expires`, all five record nodes were replaced, and the data was deleted while it advanced.

**Cause.** A new node's clock stands at 0 while it waits for approvals. It noted the download's progress at that time as it copied the record, and a note of 0 means that there is no download.

**Fix.** The clock starts at 1, so no note is taken for an absent one.
