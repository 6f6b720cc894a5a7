# A receipt was signed over a write that baton had stopped looking for
- Rows: A11 of the list at 9f0f77b
- Scripts: touched-file-hides-a-rewrite, truncate-through-proc-is-signed-for, late-write-without-change-times
- Tests: TestFilesThatAreTouchedAtEveryReadArriveOnlyOnceThatStops, TestEveryKindOfWriteIsNoticedBeforeAndAfterAFileIsWhole
- State: mended, but for a late write on a drive without change times, which no fix can see
- Cost: a receive beside a program that touches the files at each of three reads exits 5. Up to two more descriptors for each large file under way

Found by a model that ran a backup tool and a tagger beside an update. Once one file had been touched at every read, change times were ignored for all files, and a rewrite of another went unseen.

Now the receive exits 5. The old fallback stays only where the probe has seen a change time move with no write, since such a drive would otherwise never receive anything.

The guard of a large file also missed a writer that reached baton's deleted name, through `/proc` or by a file handle. A write lease would stall readers. Instead baton keeps its own handles open until the file is whole, and watches the folder for any other writer that closes that name.

We had also listed `truncate` on the path in `/proc` as unseen, since it opens nothing. That was a wrong guess. Linux reports it to the file's watch under any name, and a script shows that the file is mended.

Two cases are left.

- **A drive with no change times** shows no write that comes after the last read and restores the size and modification time. late-write-without-change-times shows it, as an expected failure. The only witness is then the bytes. Another read moves the gap behind that read and never closes it, and on a share or FUSE no lock keeps another machine's writer out. baton already reads there after its own last write, so all files were right at one moment. On any drive, the same holds for such a write in the instant of the file's own move, which sets its change time anyway. The script's first control failed by stretching that instant.
- **A writer through baton's descriptor in `/proc`** could close in the instant in which baton does. Linux merges two equal events, so counting them would not help. Reading every file back would cure it, at hours for each large receive, against a program that could as well write to baton's memory. No script hits that instant.
