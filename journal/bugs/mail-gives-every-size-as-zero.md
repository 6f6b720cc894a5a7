# Mails gave every size as 0 B
- Rows: new
- Scripts: mail-gives-every-size-as-zero
- Tests: TestAnEventKeepsItsSizeInTheOutbox
- State: mended
- Cost: none

A model found it while it tested `watch`, hooks and backups. It came after 9f0f77b, with the fix that leaves an unknown size out of JSON. That fix hides `Bytes` behind another field, and `eventIn` did not copy it back. Now it does.

A `Func` hook in Go, and the events `hook_late` and `hook_failed`, read the same function and had the same 0. The command line's `sized` hides the field too, but is never read back.
