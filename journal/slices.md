# Slices and names

## The problem

Every recipient read the whole record: who else got the film, and when. With 1,000 recipients that was 1.2 MB from each node for one
`status`, and each key that a node handed out made it read as much from five others. A proof named nobody, while every relay could read the sender's name in its offer.

## What leaks beside the view

Filtering the view was the easy part. The test that keeps the rest closed records every node's reply to one recipient, lets another be named, collect, sign and
be revoked, and wants the same bytes each time. These were found by reading each call:

| Leak | Closed by |
|---|---|
| A listing's digest of the record changed whenever anyone acted, so polling gave everyone's times | a digest for each recipient, in two rows so that one's progress rewrites one |
| A receipt has no time, so its hash follows from a card. Nodes gave the stamps for any hash | stamps from the slice only |
| A node skips the signature of a statement that it holds. So a forged receipt was accepted if the true one was there, and refused in other words if its signer was not named | signatures first, for all who can't see the whole |
| `kept_until` is the last receipt's time plus the grace | a recipient's counts from its own |

## The state of the whole

A recipient is to see `delivered`, which its slice does not add up to. The reader can't write back what it can't see, so the usual argument for reads fails.

| Option | Why not |
|---|---|
| Believe f+1 nodes | A liar and a node that missed one naming make two. A recipient could so get a proof of `delivered` while another waits |
| Believe only n-q+f+1 | Never false, but it can go back from one read to the next, and with seven nodes one liar hides it for good |
| Each node reads from a quorum for every view | Right, at 25 whole records for each `status` |
| A bit for "nobody else is waited for", which a stale node would agree on | A recipient who has not signed would see when the only other one does |
| **n-q+f+1, or none, decide at once. In between, nodes read from a quorum and f+1 decide** | Chosen |

A "yes" that was believed leaves an honest node with it in every later quorum, so no later read finds none. The second round runs only for a
reader who has signed, when the nodes differ. A liar can force it.

Five nodes in one process. The traffic is for finding the delivery, the key, the receipt and the proof, with handshakes:

| Recipients | One's proof | Its traffic |
|---|---|---|
| 1 | 9,135 bytes | 124,617 bytes |
| 1,000 | 9,131 bytes | 124,247 bytes |

With real processes and names, the proof was 9,899 bytes alone and 9,891 among 1,000, and `receive` of 100 KB took in 155,329 and 155,394. The sender's proof for the 1,000 was 1.3 MB.

## Where a name goes

| Option | Why not |
|---|---|
| In `collected` and `complete`, as first planned | A proof that someone never signed would name nobody. One key with two invites would have two receipts |
| **In the naming: the sender's, and the recipient's membership** | Chosen. It costs 0.6 KB for each recipient, and any user can learn the name behind an id, as naming it would show anyway |

The first version checked only the membership's signatures. But whoever has an invite can sign a membership for any key, so a sender could have given a recipient its own name.
Nodes now vote for a name only if they have the invite as spent on that key.

## A version that comes back

A listing keeps each status under the version that the record had before it was read, which is safe as long as versions never repeat. A slice's does:
it hides the others, so it is the same before a recipient is added and after that one has signed. A fault run caught an `inbox` that had read
in between, and then said `in_custody` for good after `status` had said `delivered`.

| Option | Why not |
|---|---|
| Count the reopenings in the version | It would tell a recipient of others whom it never saw waiting |
| Keep nothing for a recipient that is done, until the release | `watch` would read each such record again on every round |
| **The version's first byte says "delivered", and a status is kept only if it agrees** | Chosen. The rest of a slice only grows, so the two together fix the status |

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

A recipient reads, writes back and proves only the statements about the whole delivery, itself, its team and its links. Its digests
in listings, and the stamps that it may ask for, cover no more. A node checks the signature of all that it writes before looking it up, so a forgery tells it nothing.

A slice can't show whether others have signed, so each view says whether the node's whole set is `delivered`. The reader believes that from
n-q+f+1 nodes. If some but fewer say so, it asks again: each node then reads from a quorum first, and f+1 decide.

A naming carries the names that the network gave the sender and the recipient. Invites, and so offers, have only a salted hash.
A node votes for a name only if that invite was spent on that key.
