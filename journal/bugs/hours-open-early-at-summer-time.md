# Hours that begin in the skipped hour opened an hour early
- Rows: new
- Scripts: none
- Tests: TestHoursThatBeginInTheSkippedHourOpenAsSummerTimeBegins
- State: mended
- Cost: none

Found by a model that tested the operator's steps. For a time that summer time skips, Go gives an hour earlier west of Greenwich, and an hour later east of it. Hours now begin or end at the change itself.
