# A second `--exec` silently dropped the first
- Rows: none (found after bb3da490)
- Scripts: none
- Tests: TestASecondHookOfOneKindIsRefused
- State: mended
- Cost: none

A model found it as a tester. `--mail` may be repeated, so `--exec ingest.sh --exec notify.sh` looks right, but only the second ran.

**Cause.** A flag keeps its last value.

**Fix.** `--exec` and `--webhook` refuse a second value, and `--mail-events` adds it to the first. Other flags still take their last, since scripts append a `--timeout` or a `--limit` to override an earlier one.
