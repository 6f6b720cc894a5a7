# An invite key gave any region, and acted after its term
- Rows: B15
- Scripts: inviter-names-any-region
- Tests: TestVotesForASeatBuyNoRegionThatItsKeyMayNotGive, TestAnInviteKeyDoesOnlyWhatItStillMay
- State: mended
- Cost: an invite key gives no region until a change allows it; earlier programs can't read an epoch that does

**Found** by a model that tested the guards. An invite key's relay "in" europe got the lots of restricted deliveries, and a key past its term read the roster and withdrew members.

**Cause.** An epoch named no regions for a key, and the record nodes checked the term only of its invites.

**Fix.** `--add-inviter` takes `--regions`. Record nodes check that at a join, and before other terms replace a member's, but not where they only verify that an invite was once valid: relays that have joined keep their regions. A key past its term is no longer in the nodes' keyring.

**A gap in that fix,** found by the search of merges (`-rapid.seed=8760805829785088011`). Votes for a seat don't cover its invite, and a node that had no member yet stored whichever invite was shown with them. So a join that was begun with no region could be finished with any,
and nodes that were shown different invites never agreed. A node now takes a forbidden region from a caller only if it has that very invite already.

`inviter-names-any-region` took a refused invite for a failed setup. It now has the released program sign the invite, as a thief could, and the record nodes must refuse it.
