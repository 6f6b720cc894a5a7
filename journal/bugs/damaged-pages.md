# A damaged page hung or crashed a record node
- Rows: C10
- Scripts: damaged-db-hangs-or-crashes
- Tests: its scripts
- State: partly: a store of over 256 MiB is not walked at the start, so a cycle there still hangs a call
- Cost: one more pass over a cached file of up to 256 MiB at the start

**Found** by a model that read other projects' reports on bbolt. That library checks no bound: it follows a cycle of pages for ever, and allocates what a damaged count says. Its own check runs in a goroutine where a fault is fatal.

**Fix.** The start first walks the pages itself, with every bound checked, and exits 5 with the hint about a damaged file.

**Left.** Walking a store of many gigabytes would hold up each start for minutes on a spinning disk. The scrub could walk it in parts; that was not tried.
