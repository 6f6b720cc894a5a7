# A resumed send wrote a hash list of files that it had not sent
- Rows: none
- Scripts: resumed-hash-list-of-other-files
- Tests: its scripts
- State: mended
- Cost: none

A model that tested the Go package found it. With `Resume`, a delivery that is finished is reported without a look at the source, and the hash list was then made from whatever was there.
Before work that follows the handoff, such a send now compares the source with the delivery, as a repeated one does, and fails if they differ.
