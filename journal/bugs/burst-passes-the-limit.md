# A burst of offers was promised more room than the limit
- Rows: K6 (admission)
- Scripts: none
- Tests: TestALaterSendDoesNotBlockAnAdmittedHandoff, TestABurstIsNotHandedOffBeyondTheLimit, TestAnOfferOfAnotherShapeLetsNoBurstPassItsLimit
- State: mended, but for handoffs within one round trip of each other
- Cost: a handoff can wait for room after its upload, if a burst was granted too much

Listed by a model that read the journal. It needs each node to hear the offers in another order, so it was repeated on five gates and not on processes.

Each node keeps its own books, and an offer needs four of five. So five offers were granted where four fit, and a node that had voted for one let it be handed off with no further look.
Every node learns of every handoff, though. A node now votes for a certificate only if it fits beside those, by the limit of now or of its admission, whichever is greater. So relays that leave during an upload hold up no handoff.

**That fix hung a sound send.** The limit depends on an offer's copies and lots, and a tester had a send of five copies wait behind a later one of three, on nearly empty relays. The bound became the greatest limit under which any live offer was admitted.
So one byte with two copies let a burst with three pass its own limit again, on five gates. Each limit now bounds the promises whose own is no greater, which admission ensures wherever there was no burst.

**The row's other parts are by design.** A restart forgets leases and debts of uplink, which only delay others, and two nodes that remember them are enough. A network under half full has no brake, so that a few keepers can't close it. Neither promises more space than the limit.
