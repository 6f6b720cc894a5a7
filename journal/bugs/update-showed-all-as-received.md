# An update showed 100% while it still downloaded
- Rows: R4 of the page's list at f6dab36
- Scripts: none
- Tests: TestAnUpdateShowsNoMoreThanItHas, TestADownloadEndsSoonAfterItsDestinationIsDeleted
- State: mended
- Cost: one byte of memory for each piece. If a correction is no patch, the files in place are counted a stripe at a time

Found by a model that stopped and resumed an update on the page. The row said "36 MB of 36 MB" for 31 s. Each piece of a file in place was counted as it was read back, and the display never goes backwards. So a changed file of the same size counted as received.

Letting the display go back was rejected, since it would still reach 100% first. A piece now counts when it is read only if it matches the patch's hash, or if an earlier run wrote it. Any other counts once it has passed.

The same tester deleted the destination during a download. Writes to open files go on after that, so it ran to its end, and then said that what had arrived was kept. The stage is now looked for after each 4 MiB, and after any failed write.
