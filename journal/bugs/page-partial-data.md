# A row of the page deleted another's partial data, or left its own with no row
- Rows: P8, T3
- Scripts: none
- Tests: TestARecipientsPageDeletesAndMarksOnlyWhatItShows
- State: mended
- Cost: none

A model that tested the page found P8. The page took all downloads of a delivery into one folder to share their partial data, and compared folders by their
spelling. But each choice of files has a hidden folder of its own. A row now knows the real path of its own, and deletes only that.
Remove looks at the disk first, and asks if it finds data that the row did not know of.

T3 looked like the same bug, and was not. On two cores its test stopped the second download before that had made a hidden folder in 5 of 8 runs,
as the page's list and the disk both showed. Remove then rightly asked nothing, and only the revoked row was left to be seen. That test is of features that
were left out; the tests here wait for a download's first bytes before they stop it.
