# A timeout ended a scan that advanced
- Rows: C9
- Scripts: timeout-ends-healthy-scan
- Tests: TestEveryFileThatIsLookedAtIsProgress
- State: mended
- Cost: none

A model that tested files found it. With 6,000 frames on a slow share and `--timeout 5s`, every run exited 75 while it opened hundreds of files a second.

Only the finding of names counted as progress. Now so does each batch of a folder's names, each entry that is examined, and the same in the check before the seal.
With only that, one run in two still failed on a busy machine. The likely cause is that one piece holds thousands of small files, so the first reading of each file counts too.
