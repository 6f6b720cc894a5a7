# A leased file, a large file on 32 bits, or a snapshot failed a transfer
- Rows: D4
- Scripts: large-file-on-32-bits, snapshot-during-a-receive
- Tests: TestA32BitBuildReadsItToo, TestAHashListHasItsCheckerIgnoreWhatASendSkips, TestASendWaitsForAFileServerToGiveUpItsLease
- State: mended
- Cost: on Btrfs no space is reserved ahead, so a disk that others fill shows only at a write

Found by a model that tested the known limits. The last two fixes are from the work on the branch `refused`.

| Trouble | Cause | Fix |
|---|---|---|
| A file server's lease | Files are opened without waiting, in case one is a FIFO, and a lease then fails the open | It is tried again until the lease is given up or broken |
| Over 2 GiB on 32 bits | `os.Root` leaves out `O_LARGEFILE` | All of a package's files are opened by one function, which adds it |
| A Btrfs snapshot | It keeps the reserved space, and the writes need as much again | Nothing is reserved there |

That branch also had a hash list tell its checker to ignore all the names that a send skips, and not just `.DS_Store`. That is taken too.
