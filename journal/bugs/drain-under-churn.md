# A drain might never end under churn
- Rows: D9 (K21)
- Scripts: none
- Tests: TestADrainFindsAllItsLotsWholeUnderChurn, TestADrainEndsThoughSomeFellowHolderIsAlwaysDown, TestNoSpareCopyIsMadeUnlessAHolderDrains
- State: mended where the network has room for one more copy of the lots
- Cost: a holder that reboots during another's drain gets the lots that they share copied once more. A drain that churn holds up copies its lots twice. One more field in an order

Suspected by a model that read the drain. It ends only in a round that finds k other copies of every lot. A relay with thousands of lots shares some with nearly every relay that leaves, and each of those lots then waited two minutes for its holder to return.
Among 2,000 relays one leaves every 36 s, so some lot would nearly always be waiting. The keepers' model shows it: with a death every 100 s, some lot was short at every look.

A lot that a draining relay holds no longer waits. The drain also counts 16 deliveries side by side, so that a round fits into such a moment. Its audits stay at 16 in all, since more once starved a slow line.

That still needed a lull, where relays die faster than one copy is made. We did not let the drain remember lots that were once whole. That would end it at any churn, but with fewer copies than are promised.

**The drain now orders a spare copy of each lot,** once every lot has been whole and later losses have spoiled every round for three minutes. It ends by the same rule as before, but a lot is then short only if two of its holders leave together.
The relay that gets the order allows the further copy only while the keepers name a draining holder. A relay that only rests orders none.

In the test, two fellow holders are down in turn. The drain still waited after 20 minutes, and now ends.
Our first test destroyed a fellow holder every 50 s among 24 relays. Two drains took 6 and 55 such deaths without spares, and 30 took at most 10 with them. Chance ended too many at once for that to be a test.
It also seemed to show drains that ended too soon, but it had counted the copies before the last repair. Counted at the end, all 30 had them. Nothing was run on real processes with thousands of lots.
