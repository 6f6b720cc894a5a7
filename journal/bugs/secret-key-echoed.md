# A secret key that was given as a file was echoed
- Rows: none
- Scripts: none
- Tests: TestWhatCommandsSayOfLocalFiles
- State: mended
- Cost: none

A lead of a model that tested keys; it repeated with `verify`, `network update` and `send`. The error named the file that could not be opened. Messages were cleared of invites and links,
and are now cleared of secret keys too.
