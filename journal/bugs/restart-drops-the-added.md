# A send that began anew did not say who was left out
- Rows: none (a lead)
- Scripts: restart-drops-the-added-unsaid
- Tests: its scripts
- State: mended
- Cost: none

**Seen** by a model that tested the commands. After a change of the source, a rerun cancels its upload and makes a new delivery for the command's recipients. Someone who had been added with `add` got nothing, and nobody was told.

The send now names them. It does not add them by itself, since they were given other files.
