# A send with --again cancelled an upload of the same sizes
- Rows: new
- Scripts: again-cancels-an-upload-of-the-same-sizes
- Tests: TestAgainLeavesAnUploadWhoseFilesHaveOtherBytesOfTheSameSize
- State: mended
- Cost: when `--again` is added to a command, its upload goes on only after the scan and the comparison

Found by a model that tested the fix in again-took-over-an-upload.md. A frame was rendered anew at its old size, and `--again` cancelled the interrupted upload, which the manual says stays.

That fix looked only at the listing. Other bytes show later, in three places that knew nothing of the flag. All of them pass over the upload through one function, which now spares it.

Sparing it is not enough. A rerun uploads while it compares, and would have added rows of the new files to the upload that it leaves. So with `--again` it compares first.
