# A path within the limit could not be sent
- Rows: none
- Scripts: none
- Tests: TestAPathAtTheLimitIsSentFromAnyPlace
- State: mended
- Cost: none

A model that tested files saw it. A folder whose path in the package is under 4,095 bytes failed with "file name too long", since the walk opened it by its full path. It is now opened from a folder above.

Another lead about the sender did not repeat: with the journal's hashes cut and the source changed, a rerun was said to stall. At 40 MB and 500 MB the relays refused the mixed lots, the send uploaded them again, and the recipient got the new file.
