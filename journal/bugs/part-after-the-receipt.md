# A part after the receipt said that the record is not complete
- Rows: new
- Scripts: none
- Tests: TestWhatTakingOneFilePutsOnRecord
- State: mended
- Cost: none

A model that tested receiving saw it. `receive --only` spoke of the record, though it knew only what it had done itself. It now says that it has signed no receipt.
