# A send with --again took over an earlier upload
- Rows: new
- Scripts: again-finishes-the-upload-with-the-added, again-cancels-the-earlier-upload
- Tests: TestAgainLeavesAnUploadThatWasBegunWithoutIt
- State: mended
- Cost: adding `--again` to an interrupted command now uploads from the start

Found by a model that tested the commands against the manual. `--again` promises a new delivery, and that the earlier one stays. But it finished an interrupted upload of the same files, for someone who had been added to that by mistake. And it cancelled an interrupted upload of other files.

Only a handed-off delivery was unfit for `--again`. Now it leaves every upload that was begun without the flag, and says how to cancel it. That also covers an upload with revoked recipients, whose special case is gone.
