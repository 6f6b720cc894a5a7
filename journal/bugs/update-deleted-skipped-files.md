# An update could delete files that a send now skips
- Rows: E6 of the list at 9f0f77b
- Scripts: update-deletes-what-a-send-now-skips
- Tests: TestAnUpdateKeepsWhatAnEarlierReleaseSentAndASendNowSkips
- State: mended
- Cost: none

Raised by a model that compared the promises of two releases. Commit b613c1b sent names such as `.streams`, which a send now skips, so a correction lacks them although the sender still has them.

Commit 9f0f77b kept them, but only as a side effect of how it listed extra files. That same effect hid cut resource forks, and had to go. The update now asks the sender's own rule about each cut name, and the test pins the outcome.

The script checks it with the real programs. Commits da7122e and b613c1b each send about 20 such files, and all stay in an update by today's program. Commit 9f0f77b sends none of them.
