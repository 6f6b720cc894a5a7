# A finished download of some files showed as stalled
- Rows: C4 of the list at f6dab36
- Scripts: none
- Tests: TestOnlyAnUnfinishedDownloadShowsAsStalled
- State: mended; a part that an earlier release took still shows as stalled
- Cost: none

Found by a model that took one reel of three with `--only`. The command exited with 0, and half an hour later the sender read "receiving, but stalled at 30%". The record did not hold the fact that the download had ended, so no reader could know it.

A download's last report now says so, which also ends its lease. The status reads that. A new state was rejected, since scripts and the order of a team's members go by the present ones. The state stays `receiving`, with `has_part` beside it.
