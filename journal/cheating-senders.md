# Charging a sender for the copies that it really stores

**Problem.** A relay sees only its own share of a delivery. An honest upload puts its whole share on each of the 384 relays that it picks, so a cheat could put as much on all 2,000.
The relays' own rule, worked out in `TestAnInviteIsHeldToItsQuotaOverManyOffers`, lets one invite store two to three times its quota, and one large offer ten times what was admitted.
[Earlier](relay-shares.md#copies-beyond-the-offer) nothing was built, for fear that volunteers who fetch lots unasked could frame an honest sender. They can't forge its placements, though.

## Options

| Option | Uncharged copies that are left to a cheat | Cost to honest senders | |
|---|---|---|---|
| Count every copy that holders claim | a tenth | Repair and liars are charged to them. Two liars among eight relays add 42% | no |
| Count copies outside the lot's window | 16 of every lot, or 5 times the offer | none | no |
| Count copies that the sender placed | all: a cheat signs no placement, or names one lot in each | none | not alone |
| That, and a relay refuses a placement that forgets a lot | a tenth | A resumed send places lots before it has heard from every relay, so all of them might refuse it | no |
| That, and unnamed lots are limited to an even share | as much again as the offer | none | no |
| That, and a relay keeps up to eight placements that name all the sender's lots | a tenth | none | **built** |
| Relays refuse an invite that is over its quota | nothing | A package that just fits its quota would stall for good once a tenth of its holders had been replaced and returned | no |

All figures are reasoned. The built rule ran on real processes in `TestASenderIsChargedForCopiesBeyondItsOffer`, where the cheat gives all eight relays every lot, and names one lot in each placement.

## What was built

- A relay takes a new lot from a sender only if a true placement names it. Every released sender of format 2 already sends that.
- A relay announces further placements only when one does not name all the lots. An honest sender's next full placement replaces them.
- Each record node asks three keepers about each live delivery, once in an audit period of ten minutes. It checks signatures only if the claimed copies pass the allowance, which is rare.
- A copy is charged if its holder is on the roster and has signed for it, and the sender has signed for placing it there. The first tenth beyond the offer is free.
- The charge holds up only that invite's new offers. It holds up no handoff, and takes no room from others, since relays [drop surplus](surplus.md) when the room is wanted.

## Wrong guesses

The plan was "keepers show record nodes the placements". It overlooked that relays took lots with no placement at all, and kept only one placement, so the charge would have caught only a cheat that confessed.

An honest sender was thought to need a second placement only for a moment. But it left out of later placements each lot that it had given up on, and a relay that was briefly out of reach often signs for those.
In the model, 20 short outages of a relay used up its eight placements, and it refused thousands of lots. So did 20 resumes that missed its answer.
A placement now names every lot that the sender has ever placed there, and a relay shows its sender all that it keeps. Letting the relay forget one after a while was rejected, since a patient cheat would then go free.

## What is left

The charge comes after the fact. A cheat that had all its offers admitted first can fill them up to the relays' own bound. A refusal of such invites was [built and taken out again](bugs/quota-and-month-used-up.md).
Senders of b613c1b can still use up a relay's placements. Their lots then go to other relays, until that relay restarts or the send is run again with a later version.
