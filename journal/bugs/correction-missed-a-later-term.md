# A correction missed a term that the replaced version got during its upload
- Rows: new
- Scripts: restart-misses-the-replaced-versions-longer-term
- Tests: TestACorrectionFollowsALongerTermOfTheReplacedVersionUntilItsHandoff
- State: mended
- Cost: two more reads of the record at a correction's handoff

Found by a model that tested the fix in correction-dropped-a-longer-term.md. The first version got 30 days while its correction was uploading or stopped. The correction kept the short term, even if it started again, and was deleted first.

That fix inherited a term only once, so that a rerun is not refused as another request. A restart then put that frozen term in the place of the longer one, and nothing looked again.

Now an inherited period only grows. A restart takes the longer one, and the handoff reads the replaced version again and amends the correction. A flag, or an `expire` of the correction itself, still wins.

The record does not say who amended a term. So if a send dies between its amendment and its certificate, the rerun takes that term for the user's, and does not follow a second extension.
