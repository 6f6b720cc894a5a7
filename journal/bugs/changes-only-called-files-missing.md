# A changes-only version called files missing that were there
- Rows: C8 of the list at 9f0f77b
- Scripts: changes-only-overlooks-the-destination
- Tests: TestChangesOnlyInAHomeThatLacksTheEarlierListPointsToCheck
- State: mended
- Cost: none

Found by a model that restored a home from an old backup. Without the earlier version's listing the assembly had no copy to read, and blamed the files.

It now says that the home does not know that version's files, and gives the `check` command that cures it. Fetching the listing unasked would not have been enough, since the update also needs the sums that only a check can give.
