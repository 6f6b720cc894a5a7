# A receipt was signed over a write that baton had stopped looking for
- Rows: A11 of the list at 9f0f77b
- Scripts: touched-file-hides-a-rewrite
- Tests: TestFilesThatAreTouchedAtEveryReadArriveOnlyOnceThatStops, TestEveryKindOfWriteIsNoticedBeforeAndAfterAFileIsWhole
- State: mended, but for the stated limits
- Cost: a receive beside a program that touches the files at each of three reads exits 5. Up to two more descriptors for each large file under way

Found by a model that ran a backup tool and a tagger beside an update. Once one file had been touched at every read, change times were ignored for all files, and a rewrite of another went unseen.

Now the receive exits 5. The old fallback stays only where the probe has seen a change time move with no write, since such a drive would otherwise never receive anything.

The guard of a large file also missed a writer that reached baton's deleted name, through `/proc` or by a file handle. A write lease would stall readers. Instead baton keeps its own handles open until the file is whole, and watches the folder for any other writer that closes that name.

What is left: `truncate` on the path in `/proc` opens nothing, a writer there could close in the instant in which baton does, and a drive with no change times shows no write after the last read. Reading every file back would cure the first two, at hours for each large receive, against a program that could as well write to baton's memory.
