# A correction's scratch file filled the disk, and a stop lost it
- Rows: A14 of the list at 9f0f77b
- Scripts: correction-overfills-the-disk, stopped-correction-loses-its-download, slow-holder-overfills-a-corrections-disk
- Tests: TestFewPiecesOfACorrectionWaitForTheirOtherPart, TestARoundOfShiftedPiecesFitsTheSpareRoom
- State: mended
- Cost: a few round trips for each round: at most 64 rounds up to 64 GiB, and one for each GiB of mixed pieces beyond. A round also ends at half of the drive's spare room, so a nearly full drive has many

Found by a model that changed a timecode in every frame. Each piece then has both new and borrowed bytes. All borrowed bytes were fetched first, so the whole film waited in a scratch file that the check of space did not count and a rerun threw away.

The assembly now works in rounds of a 64th of the pieces, from 8 to 1,024, and the check counts one round. A fetched piece gives its bytes to later rounds too, or small rounds would have fetched their edges twice.

In the test the scratch file shrank from 15.7 MB to 1.3 MB. Its first limit was so generous that the old code passed too.

At first only mixed pieces counted towards a round, so that a small correction kept one long download. But a piece that is merely shifted also waits, for the slower of its two holders. That was left as a doubt, until a script paused one holder for eight seconds and filled the disk. Counting every piece would have cut a large correction into thousands of rounds. So a round instead ends where its pieces could take half of the room that the check of space found to spare.

That fix crashed a receive that only compares existing files, since it has made no check of space. The long tests found it. It now has the smallest rounds (TestAPartOfACorrectionCanBeComparedInPlace).
