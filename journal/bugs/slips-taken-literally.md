# Slips were taken literally
- Rows: C3 of the list at bb3da490
- Scripts: none; the row's six scripts showed them
- Tests: TestAnUpdateIntoThePackageItselfIsRefused, TestANearMissOfABucketOrOfHomeMakesNoFolder, TestRate, the refusals of mail in `internal/e2e/hooks`, TestAReportIsNotCalledAForgedProof, TestADeputysWatchNamesTheLateHouse
- State: mended
- Cost: a plain rate up to 10000 needs its unit, and `--mail-events` takes only the command's own events

A model found these while it played a studio's week.

| Slip | What happened | Now |
|---|---|---|
| `--out incoming/Reel --overwrite` | a second copy went inside the first, the old frame stayed, and the receipt was signed | refused by `Listing.MayBeIn`, which the browser uses too |
| `--out s3:ingest`, `--out=~/in` | a local folder of that name | refused, unless such a folder is there |
| `--limit 200` | 200 bytes a second, and "no quorum" for ever | refused; `200B` still means that |
| `watch --sent --mail-events received` | accepted, and never mailed | refused, with that command's events |
| `verify report.html` | exit code 4, as for a forgery | exit code 2, with the way to the proof. Any other file that is no proof still gives 4, since a damaged first line looks the same |
| a deputy's `overdue` | an id that no other command shows | the printed line has the name. A hook's `text` keeps the id, since it promises no other user's words |

One test had used a foreign event to get a mail hook that never mails. It now names `hook_failed`.

`TestAURLIsNoPath` had demanded that `s3:/bucket` passes as a path, and now has `./s3:` in its place.
