# A hook misses a try that came before its last run in the old folder
- Rows: new
- Scripts: try-before-the-last-old-run-is-not-told (open)
- Tests: none; the script is an expected failure
- State: open
- Cost: none

Found by a model that tested the fix in cb7755ae. A user tried a new folder without the hook, let the old watch run once more, and then moved the watch. The hook heard only of the old folder's copy. No fix was tried.
