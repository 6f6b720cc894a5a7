# A part of a changes-only version destroyed bytes that the rest needed
- Rows: A12 of the list at 9f0f77b
- Scripts: part-of-changes-only-bars-the-rest
- Tests: TestAPartOfTheChangesReplacesNothing
- State: mended
- Cost: an urgent part of such a version must go into another folder

Found by a model that tested updates. After `--only reel1 --overwrite`, the piece across both reels needed bytes of the old reel 1, which no relay had.

Such a part now replaces nothing, and the refusal says why. Reading the folder by the new listing too would have cured this example, but not a version that moves bytes from one file to another.
