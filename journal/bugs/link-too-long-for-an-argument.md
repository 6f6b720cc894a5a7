# A long link came with a command that could not be run
- Rows: none
- Scripts: none
- Tests: TestALinkThatFitsNoCommandLineComesWithAWayThatWorks
- State: mended
- Cost: none

A lead of the model that mended long invites. A link carries every epoch, so on an old network it passes what one argument can hold: 128 KiB on Linux, and 8,191 characters in Windows's `cmd`. `send` and `add` still told the recipient to give it as one.

They now give the command that reads it from standard input once it is that long. That way and the page take a link of any size.

**Rejected.** Leaving out the later epochs would have a new home trust record nodes that are retired until it has caught up. Compression would not do, since each epoch's signatures remain.
