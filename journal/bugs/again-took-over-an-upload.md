# A send with --again took over an earlier upload
- Rows: new
- Scripts: again-finishes-the-upload-with-the-added, again-cancels-the-earlier-upload
- Tests: TestAgainLeavesAnUploadThatWasBegunWithoutIt
- State: mended
- Cost: with `--again`, an edited upload is not resumed

Found by a model that tested the commands against the manual. `--again` promises a new delivery, and that the earlier one stays. But it finished an interrupted upload of the same files, for someone who had been added to that by mistake. And it cancelled an interrupted upload of other files.

Now `--again` leaves an upload that was begun without the flag, if that has other files or has been edited in any way. Before, only a revocation counted.

The first fix left every such upload. But the Go package documents that an unfinished upload with the same options is resumed, and nobody can tell an unedited one from a new delivery.
