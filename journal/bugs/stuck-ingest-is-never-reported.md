# A hook that is stuck on the last event is never reported to the other hooks
- Rows: none (found after bb3da490)
- Scripts: stuck-ingest-is-never-reported
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** other (a silent stall). An ordinary fault. **Promise:** U16: `hook_late` after a minute, `hook_failed` on failure or after an hour.

**Steps.** `watch --exec ./ingest.sh --webhook ...`, with the script of scripting.md (`... || exit 75`). The SAN is away, and the night's only delivery arrives. The script gets `received` again and again. The webhook hears `arrived` and `received`, and nothing more: measured for 150 s, and by the code for ever. Standard error has one warning. A second delivery brings `hook_late`.
From reading, a webhook that answers 401 or 404 is the same. The Go comment says "later events", so the first half may be meant; but then nothing ever reports this.

**Cause.** `home/notify/serve.go`, `await`: `hook_late` needs `waiting > 0`, which leaves out the running event. The hour of `hook_failed` counts one call (`t.since`), and starts again at each try.

**Rule.** Both times count from an event's first try, whether or not others wait.
