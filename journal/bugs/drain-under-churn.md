# A drain might never end under churn
- Rows: D9
- Scripts: none
- Tests: TestADrainFindsAllItsLotsWholeUnderChurn
- State: partly: a drain still needs a moment in which none of its lots is short
- Cost: a holder that reboots during another's drain gets the lots that they share copied once more

Suspected by a model that read the drain. It ends only in a round that finds k other copies of every lot. A relay with thousands of lots shares some with nearly every relay that leaves, and each of those lots then waited two minutes for its holder to return.
Among 2,000 relays one leaves every 36 s, so some lot would nearly always be waiting. The keepers' model shows it: with a death every 100 s, some lot was short at every look.

A lot that a draining relay holds no longer waits. The drain also counts 16 deliveries side by side, so that a round fits into such a moment. Its audits stay at 16 in all, since more once starved a slow line.

We did not let the drain remember lots that were once whole. That would end it at any churn, but with fewer copies than are promised. So where relays die faster than one copy is made, a drain still waits for a lull. It was not run on real processes at that size.
