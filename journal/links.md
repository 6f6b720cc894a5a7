# Links and teams

## The problem

A house had to get an invite, join and mail back an id before anything could be sent to it. A link must work while the sender is offline, and for one home only.

## Who holds the key

The sender names a key that it derives from its own secret, and the link is that key's seed. Nothing is stored, and a send that is run again prints the same links.
If that key also signed the receipt, two holders would be one recipient, and the sender would learn no key to send to next time. So the link's key signs only a claim for a home's own key.
Relays still see the link's key, with the ordinary ticket: a chain of tickets would have changed every relay for no gain, as ciphertext is of no use without the wrapped key.

## One owner

This is the record's only real agreement between two strangers.

| Option | Why not |
|---|---|
| One vote for each node, as for invites | Two and two with one node down spoils the link for both, and only the offline sender could mend it |
| Votes that lapse, as other proposals do | A home can sit on q votes until they lapse, and write them after another has won |
| A claimant withdraws after a split | One that is killed withdraws nothing |
| The lowest id wins among those on record | Never final |
| **Rounds: a bid with q votes locks, and a final claim repeats it** | Chosen. Three round trips before a first receive |

A bid with its votes is an ordinary entry, and a vote for a bid an ordinary open proposal. So catching up and changes of epoch carry both with no code of their own.

A home that finds another's lock could just give up. It finishes the other's claim instead, or a home that died halfway would leave a link that refuses
everyone while the sender sees it unused.

The test plays 250 seeded races of two homes that ask any nodes for any votes in three rounds, with a liar among five nodes. Each of these mistakes was planted:

| Planted | Both homes won by seed |
|---|---|
| A node votes in a lower round after a higher | 0 |
| The same for final claims alone | 0 |
| Two bids in one round | 19 |
| A lock does not bind | 2 |
| Open bids lapse | 0 |

In 20 fault runs on real processes (`batonlab faults --seed 1 --runs 20 --deliveries 12 --for 15s`, in two halves, with no clock jumps), two homes raced for each of 59 links.
Each time one received and the other exited with 3, and no rule was broken in those or in 3,104 reads of slices.

A home that does not own the link yet can't read the record, so it can't teach a node that lags. "No such link" is therefore believed only from a quorum.

## Finding the network

A link has the network's file, as an invite does. With that alone, one that was used after all five record nodes had been replaced waited for good: members
ask the relays in their cached roster, and a new home has none. So a link also names the delivery's eight keepers. It is lost only once those and all its record nodes
have gone; `add --to-link` then gives the same key with today's addresses.

## Teams

The plan was one naming that lists a team's members. A naming for each, with the team's name, kept every rule and budget as it was, and lets `add` and `revoke` change one member.
A person in two houses of one delivery would show each what the other has signed, so the sender's program refuses that.

A revoked member's receipt counts for the state, and not for the release, for the [same reason](stamps.md#the-end) as any recipient's.

## Contacts

A link's owner becomes a contact only with its receipt, and only once. A thief would so become "North Post", until the true house reports exit 3: revoking the link removes the contact.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

Those who are named with the same team are one recipient: any one's receipt stands for all. A revoked member's releases nothing.

A link is a key that the sender names, and for which it wraps the keys. That key signs only claims. The home in the final claim is
the link's **owner**: it reads and signs as itself, and shows the link's key to relays. Claims go in rounds, so a split vote wedges nothing:

1. A node votes for one bid in a round, and for none of a lower round afterwards. It remembers that as an open proposal that never lapses.
2. A bid with q votes is an entry. A node that holds one votes for no other owner, unless it is shown a higher one.
3. It votes for the final claim of that bid, unless it has voted in a higher round.

A home that meets another's bid with q votes finishes that claim, and exits with 3. An owner that has no invite is a **guest**. Members can look up its keys and name it.
It gets the roster while a live delivery names it, and nothing else that is for members.
