# Silent holders give `lost` once the roster has dropped them
- Rows: new
- Scripts: silent-relays-give-lost
- Tests: TestHoldersThatTheRosterHasDroppedAreNoLoss
- State: mended
- Cost: where relays often leave without a word, a delivery that is really gone stays `unknown` until the operator withdraws them. `lost` takes two more round trips

Found by a model that checked clients' records against the promises. After a power cut of all relays, `custody` said `lost`, and 20 s later `safe`. The promise is that silence gives `unknown`.

**Cause.** The census counted as silent only relays that are on the roster, and took the others for gone. A waiting `receive` knew better, but copied the census's words.

**Fix.** Users and record nodes now go by the rule that `receive` waits by. A loss is `unknown` while any relay is away that left after the handoff, and has neither drained nor been withdrawn.
They then read the roster again, since a relay that returns during the census is on neither list. A correction still gives up a loan whose holders are all off the roster, because it can upload those parts itself. The keepers' own metrics are unchanged.

**Not chosen.** We first expected to need a time after which an absent relay counts as gone. But after any such time silence would give `lost` again. Counting only the holders that the roll call or the keepers name fails once repair has moved the lots and the keepers are down too.

Ten tests took killed or paused relays for a loss. They now expect `unknown` there, and get `lost` from relays that answer without their lots, or are withdrawn.
