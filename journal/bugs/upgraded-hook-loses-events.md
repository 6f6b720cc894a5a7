# After an upgrade, one run by hand took a hook's events
- Rows: new
- Scripts: upgraded-hook-loses-events-to-another
- Tests: TestADisplacedHookMissesNothing
- State: mended, unless two other programs run before the hook's first run after the upgrade
- Cost: where the old hook is unknown, as in `watch --sent`, the second program or address gets the events since the upgrade again

A model that tested the fix in events-depend-on-one-process.md found it. A cursor of 9f0f77b names no program, so the first one after the upgrade took it, and the service then started behind that one.

A copy of such a cursor is now kept for the next new program. Keeping it always would repeat months of events for anyone who later replaces a hook. So there is no copy if the folder's owner shows that the hook is the same, and a copy serves only once.
