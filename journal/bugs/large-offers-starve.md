# Small offers starved a large or a restricted one
- Rows: C7, K2
- Scripts: small-offers-starve-large, restricted-offer-starves, restricted-wait-closes-admission
- Tests: TestRoomForManyEvenSharesIsHeldForOneAtATime, TestRoomIsHeldOnTheRelaysOfARestrictedOffer, TestARestrictedOfferWaitsForFullDisksButNotForSmallOrFewOnes
- State: partly: a second package of over five even shares, and a restricted one under unrestricted load, can still be passed
- Cost: one user can gather its whole quota on a full network, and delay new offers for a day while it does

A model that tested admission found that an offer which was first in line waited while 201 later ones passed it.

No room was held for an offer of over five even shares, since whoever gathers room may keep it for good. Such an offer can't be told from an honest one.
So it now gathers too, but only while all invites together have under a twentieth of the limit beyond five shares each. An offer that gathers nothing is told no time.

A restricted offer was refused before it stood in line. It now stands there, and later offers that would put a quarter or more of their bytes on its relays leave it room.
Holding up all offers would let one to three volunteers stop a network.

A restricted send also gave up at once if its relays were handing their lots on before a rest. It now waits.

**Wrong guess.** Room on a restricted offer's relays was first held against unrestricted offers too. A tester showed that one waiting send then closed a network that was a seventh full. It is now held only against restricted ones.
