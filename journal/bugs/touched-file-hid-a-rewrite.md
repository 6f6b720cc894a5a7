# A receipt was signed over a write that baton had stopped looking for
- Rows: A11 of the list at 9f0f77b
- Scripts: touched-file-hides-a-rewrite, truncate-through-proc-is-signed-for, late-write-without-change-times
- Tests: TestFilesThatAreTouchedAtEveryReadArriveOnlyOnceThatStops, TestEveryKindOfWriteIsNoticedBeforeAndAfterAFileIsWhole, TestWithoutChangeTimesAWriteAfterTheLastReadOfTheStageIsNoticed
- State: mended
- Cost: a receive beside a program that touches the files at each of three reads exits 5. Up to two more descriptors for each large file under way. Without reliable change times, as on exFAT, sshfs, tmpfs and overlayfs, all wanted files are read once more

Found by a model that ran a backup tool and a tagger beside an update. Once one file had been touched at every read, change times were ignored for all files, and a rewrite of another went unseen.

Now the receive exits 5. The old fallback stays only where the probe has seen a change time move with no write, since such a drive would otherwise never receive anything.

The guard of a large file also missed a writer that reached baton's deleted name, through `/proc` or by a file handle. A write lease would stall readers. Instead baton keeps its own handles open until the file is whole, and watches the folder for any other writer that closes that name.

We had also listed `truncate` on the path in `/proc` as unseen, since it opens nothing. That was a wrong guess. Linux reports it to the file's watch under any name, and a script shows that the file is mended.

A drive with no change times showed no write between the last read and the move. We had argued that another read only moves that gap. But it moves it behind the final name, where a write is like one after the receipt. So all files are now read again there, and TestEachByteIsReadNoMoreOftenThanTheFileSystemNeeds counts that read. The earlier read stays, since it keeps wrong bytes from getting the final name.

Two cases are left.

- **A write in the instant of the move** that restores the size and modification time is unseen on the other drives, since the move sets the change time anyway. On Windows' own drives that instant lasts from the end of the locks to the file's move.
- **A writer through baton's descriptor in `/proc`** could close in the instant in which baton does. Linux merges two equal events, so counting them would not help. Reading every file back would cure it, at hours for each large receive, against a program that could as well write to baton's memory. No script hits that instant.
