# After "the source changed", a rerun dropped a longer term
- Rows: new
- Scripts: changed-source-forgets-the-longer-term
- Tests: TestARerunKeepsTheTermsOfAnUploadWhoseSourceChangedUnderIt, TestASendOfChangedFilesTakesThePlaceOfItsDroppedUpload
- State: mended
- Cost: one synced write and one read when a send fails in this way

Found by a model that tested the fix in correction-dropped-a-longer-term.md. A running upload was given 30 days, its folder changed, and the send exited with 5. The rerun that it advised had the first, short term, and the data was deleted early.

A send cancels its own upload in two places, and that fix made only one of them say so in the journal. Now both use `giveWay`. The note is taken back if the cancel failed and the upload goes on, or a later cancel by the user would pass for the send's. No test covers that last step.

The tester also read that an upload which the network had dropped lost its terms if its files had changed too. It now keeps them, as a live one does.
