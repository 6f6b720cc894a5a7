# Full networks of 8 to 200 relays lost deliveries under the promised churn
- Rows: A2 of the list at bb3da490
- Scripts: churn-loses-on-a-full-network
- Tests: TestFullSmallNetworksBearDoubledChurn, TestFewVolunteersPromiseLessEvenInACalm, TestTheMarginGoesByVolunteersSharesAndNotByHeads, TestNoFurtherVolunteerLowersTheLimit, TestFourServersCarryAMasterUntilTheyChurn, TestASmallNetworkThatChurnsAssumesThePromisedRate
- State: mended from 16 volunteers on, except where the floor for four steady servers decides
- Cost: 16 volunteers admit an eighth of what they did, 64 under half, and 200 a tenth less. From 16 to 63 volunteers a package of 1 GB or more has a tenth more parity

A model found it in the simulator, by filling small networks as far as admission allowed. Those of 8 to 27 relays lost deliveries in every run, also at a plain 5% an hour.

**Cause.** The limit for doubled churn skipped 64 volunteers or fewer, and left one standard deviation beyond that. So the networks in which chance is largest had the least margin. [A second cause](late-copy-is-ordered-again.md) lay in repair.

**Fix.** [A margin for chance](../margin-for-chance.md) at every size, and the shape 80+16 for large packages from 16 volunteers on.

The four first scripts would have passed if nothing were admitted. One script has taken their place, and also checks each network's load.
