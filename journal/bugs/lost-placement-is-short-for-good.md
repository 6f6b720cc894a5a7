# A lost placement left a delivery `short` for good
- Rows: A3 of the list at bb3da490
- Scripts: lost-placement-is-short-for-good
- Tests: TestKeepersCountByThePlacementThatAHolderShows
- State: mended
- Cost: one more copy of each of that holder's lots that lies outside its window

A model found it. A holder kept its lots and lost its placements. `custody` said `short`, and keepers gave no order.

**Cause.** Keepers kept the best placement that they had ever seen. Users and relays count by the one that the holder shows.

**Fix.** What a holder shows with its current record replaces what the keeper knew. A placement that another passes on can still take no credit away.

**Not taken.** Giving the holder its placement back saves the copies, but needs a new call, and fails once the keepers have restarted.
