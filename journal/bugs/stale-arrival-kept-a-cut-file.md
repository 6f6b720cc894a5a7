# A stale note of an arrival kept a cut file
- Rows: none; caused by the fix in a6bc36ca
- Scripts: moved-folder-that-went-back-keeps-a-cut-file, fresh-folder-at-an-old-path-keeps-a-cut-file
- Tests: none; only the scripts
- State: mended
- Cost: none

Found and mended by a model that tested that fix with 192 updates. `locate` took the arrival at a moved folder's former path for a present one. And `visit` remembered that the folder was missing, so a deleted folder's arrival was never forgotten. In both cases the next update kept and named a cut file that nobody had put back.

In those 192 cases, deletions of a restored file fell from 54 to 6. Four of the six are a copy that took a version which only cuts, and was synced back. A folder that goes back a version at another path and then moves home can still keep a cut file. Neither has a script.
