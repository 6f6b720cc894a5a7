# One download on a hung share stopped the whole page
- Rows: new
- Scripts: hung-share-stops-the-page
- Tests: TestARowKeepsItsDataWhileItsFolderDoesNotAnswer
- State: mended
- Cost: while a folder takes over 2 s to answer, its rows keep what was last known of their partial data, and its files have no "Saved" marks

A model that tested the page found it. With a stopped row on a share that hung, Inbox and Sent never answered, Stop and SIGTERM did nothing, and a new `baton ui` printed no address.

**Cause.** The page looked for each row's partial data with plain system calls: at its start, for every list, and when a download ended.

**Fix.** Those looks, and the ones for "Saved" marks, wait 2 s. A folder with a call that is overdue gets no new one.
A request that is about that folder itself, such as browsing it or deleting its partial data, still waits for it.
