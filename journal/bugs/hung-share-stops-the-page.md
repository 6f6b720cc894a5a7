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

## A signal that never arrived

`hung-share-stops-the-page` later failed by chance, in 8 of 88 runs side by side, also at e5ca74cd. The page had not heard of SIGTERM, and in the three cases that were looked at its first thread was the one that waited for the share. Linux gives a process's signal to that thread, and wakes no other. The first thread now only waits for the program's end. The script then passed 96 of 96 runs. No tester has tried this change.
