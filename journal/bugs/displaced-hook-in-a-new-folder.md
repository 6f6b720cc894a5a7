# A displaced hook lost its events in a new folder
- Rows: new
- Scripts: displaced-hook-loses-events-in-a-new-folder
- Tests: TestADisplacedHookMissesNothing
- State: mended
- Cost: none

A model that tested the fix in events-depend-on-one-process.md found it. After a run with another program, the service started on a new folder, and never heard of what that run had received.

The heir read only the last program's cursor. One function now finds a hook's cursor, in its own folder and in others.
That alone would only have warned, since the other run also becomes the folder's owner. So a cursor that is put aside keeps the owner of its time.
