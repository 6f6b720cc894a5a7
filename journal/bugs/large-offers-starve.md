# Small offers starved a large or a restricted one
- Rows: C7, K2
- Scripts: none
- Tests: TestASendIsHandedOffOrToldOfTheVolunteersHours, TestSmallOffersDoNotStarveALargeOne, TestSmallRestrictedOffersDoNotStarveALargeOne, TestAnOfferThatWaitsForAFewVolunteersHoldsUpNoOther, TestRoomForManyEvenSharesIsHeldForOneAtATime, TestRoomIsHeldOnTheRelaysOfARestrictedOffer, TestARestrictedOfferWaitsForFullDisksButNotForSmallOrFewOnes, TestOffersForAnyRelayDoNotStarveARestrictedOne, TestSmallOffersPassOneOfNearlyTheWholeNetworkAndDoNotDelayIt, TestAnOfferThatWaitsForTheVolunteersHoursIsToldSo. The stated limits: TestRoomForManyEvenSharesIsHeldForOneAtATime, TestARestrictedOfferOfMostOfItsRelaysIsPassed
- State: partly: a package of over five even shares is passed until another of that size has ended, and a restricted one if it needs over half of its relays' space
- Cost: one user can gather its whole quota on a full network, and delay new offers for a day while it does

A model that tested admission found that an offer which was first in line waited while 201 later ones passed it.

No room was held for an offer of over five even shares, since whoever gathers room may keep it for good. Such an offer can't be told from an honest one.
So it now gathers too, but only while all invites together have under a twentieth of the limit beyond five shares each. An offer that gathers nothing is told no time.

A restricted offer was refused before it stood in line. It now stands there, and later offers that would put a quarter or more of their bytes on its relays leave it room.
Holding up all offers would let one to three volunteers stop a network.

A restricted send also gave up at once if its relays were handing their lots on before a rest. It now waits.

**Wrong guess.** Room on a restricted offer's relays was first held against unrestricted offers too. A tester showed that one waiting send then closed a network that was a seventh full. It is now held against unrestricted ones only once the network is half full.

**One offer of nearly the whole network** was a lead, and repeated in the gate: beside any live delivery it never fitted, and kept every other offer out for a day. Small offers now pass it up to half of the twentieth that it must leave anyway, so they don't delay it.
Letting them pass every held offer was the first try, and failed the test that room is held at all.

**Hours.** A tester gave all volunteers the same `--hours`. A send was told that the network can keep 0 B, and to send less. The rule is meant, since repair needs k volunteers at every hour. The refusal now names the hour.

**Why the rest stays.** Whoever has room held may keep it for good, and the nodes can't tell a second huge package from a second hostile one. So either several users can empty a full network of all others, or the second waits its turn.
Likewise an unrestricted offer's bytes land on every relay. To hold over half of some relays' space, the whole network must stay over half empty, on one user's word. Both wait with a true reason, which the brief allows under overload.

**Two attempts that failed** (K23).
- Holding room for every huge offer in its turn, with five of them among 70 small senders: four got in and kept the whole network. Two small sends were admitted in 300 turns, against 286.
- Commit 2d194842 made others wait once a restricted offer would fit but for later ones. A model that tested it had a send of 100 kB wait on a network that was 2% full (restricted-offer-closes-an-empty-network). That breaks the promise that a few members can't block admission, so we undid it.
