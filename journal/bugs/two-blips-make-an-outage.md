# Two short blips were reported as an outage
- Rows: new
- Scripts: two-blips-make-an-outage
- Tests: TestTheTimeBetweenTwoRunningWatchesIsNoOutage
- State: mended
- Cost: `spells.1` is written at each look while trouble lasts

A model found it, and the fix in events-depend-on-one-process.md had caused it. A watch lost its network just before a shutdown, had none just after the next boot, and told `blocked` at once.

Only a trouble's start was stored, so the time in between counted. Its last sighting is now stored too, and a run that stays leaves the pause out. The same holds for `short` and `unknown`.
Forgetting a spell after a long pause would have silenced hourly runs of `--once`, which know nothing but their sightings. For those the pause still counts.
