# A correction's scratch file filled the disk, and a stop lost it
- Rows: A14 of the list at 9f0f77b
- Scripts: correction-overfills-the-disk, stopped-correction-loses-its-download
- Tests: TestFewPiecesOfACorrectionWaitForTheirOtherPart
- State: mended
- Cost: a few round trips for each round: at most 64 rounds up to 64 GiB, and one for each GiB of mixed pieces beyond

Found by a model that changed a timecode in every frame. Each piece then has both new and borrowed bytes. All borrowed bytes were fetched first, so the whole film waited in a scratch file that the check of space did not count and a rerun threw away.

The assembly now works in rounds of a 64th of the pieces, from 8 to 1,024, and the check counts one round. A fetched piece gives its bytes to later rounds too, or small rounds would have fetched their edges twice.

In the test the scratch file shrank from 15.7 MB to 1.3 MB. Its first limit was so generous that the old code passed too.

Only mixed pieces count towards a round, so that a small correction keeps one long download. A piece that is merely shifted still waits for the slower of its two holders, and nothing but the download's own lead bounds that.
