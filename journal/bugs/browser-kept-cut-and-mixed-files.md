# A browser kept a cut download as complete, and signed for a mixed folder
- Rows: A12 of the list at bb3da490
- Scripts: none
- Tests: TestADownloadFailsWhenItsPageGoes, TestAFolderWithAnotherVersionIsRefusedBeforeAnyWrite, TestThePackagesOwnFolderIsNoPlaceForIt
- State: mended
- Cost: a folder that has files of the user's inside the package's folder is refused, unless it is an unfinished download of that delivery

A model found these in real browsers. After a reload, Firefox listed 12 MB of 300 as "Completed", under the real name, and Chromium kept the download in progress for ever. A correction saved into the earlier version's folder was signed for with a cut frame still in the sequence. A resume into the package's own folder nested a second copy.

**Cause.** The service worker was never told that its page had gone. A folder was only asked about the package's own entries.

**Fix.** The page holds a Web Lock for each download, and the worker waits for that lock. The browser frees it however the page ends, which a `pagehide` handler does not promise.
A folder with no notice of this delivery is listed before any write. It is refused if it has files that the package lacks. If the package has other versions, it must be complete, and is then only checked.

**Not taken.** Refusing every folder that is in use and has no notice is one rule in place of two. But `TestNoFalseReceipt` deletes the saved files in mid-download, notice included, and expects the next save to finish. Checking the present files before the first write can't be done: a piece spans several small files.

If the browser itself is killed, nothing of the page runs, and the browser decides what it keeps. No receipt is signed then.
