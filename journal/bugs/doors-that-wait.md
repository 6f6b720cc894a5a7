# A caller with no key could fill a gateway's memory
- Rows: B7 of the list at bb3da490
- Scripts: none
- Tests: TestDoorsThatWaitHaveALimitAndShutNobodyOut
- State: mended
- Cost: if 1,024 doors wait, the address with the most loses its newest, as if a dial had failed

A model that tested the guards saw it once. One address opened 256 doors in each of 102 WebSockets. The gateway grew from 75 to 529 MB, and `sent` through it took 9 s.

**Cause.** A door holds up to 32 KiB from its first part on, but counted toward the server's limits only once it was accepted. The defaults allowed 8.6 GB of such doors, in one line.

**Fix.** A door that waits needs one of 1,024 seats, which is 32 MiB in all. Addresses share them by the code that shares the WebSockets, so a crowd shuts nobody out.

**Not taken.** A lower limit for each WebSocket would hit a browser, which opens its connections to many relays at once. One limit for all, with no sharing, would let one address keep every seat.

**What is left.** Each WebSocket may hold two messages of 512 KiB and a part. That has a limit, of about 1 GB at the default of 1,024 WebSockets (reasoned).
