# Refusing revoked and withdrawn keys

## The problem

A ticket was good for as long as the data lived. So a stranger who had signed for a misdirected link, and was revoked, fetched the package again. A recipient who was
withdrawn in mid-download finished and signed. And a lost laptop's key, after its withdrawal, still gave the secret of an unused link, while the studio could no longer revoke it.

## How relays learn

| Option | Against it |
|---|---|
| Tickets that expire | The sender is offline, so record nodes would have to renew them, and an outage of theirs would stop downloads |
| A relay asks about each reader when it first comes | It must either serve meanwhile, which is enough for a small package, or wait for the record nodes |
| Relays fetch the voted revocations | These prove themselves, but a lying node can hide the later `add`. They also show every relay the ids |
| **Relays ask for a list for each delivery, and believe f+1 nodes** | A liar and a lagging node can bar a key for as long as a merge takes |

The last was chosen. Relays already ask about a delivery when it is new, on a hint, and every ten minutes, so the list rides on that: a node gives the hint for
a release whenever a list changes, and an old relay just asks and finds nothing. The list is kept with the node's row for each live delivery, so an answer costs no fold of the record.
A barred key's own call also makes the relay ask, once in ten seconds, so one who is named again need not wait for a lost hint.

A threshold of q-f, which no liar could help to reach, was rejected: a liar could then keep a revocation from counting while one honest node lags.

Keys are listed as 16 bytes of a hash with the delivery's id, and only to relays on the roster. The first plan was to add the list to the answer about releases,
but anyone who knows a delivery's id gets that, and a recipient could have tested its guesses at the others.

A reader can queue a thousand pieces on one connection, which is hours on a slow link. So the check is made for each turn, and not only for each request.

## A withdrawn sender

A list of barred keys was the first design, and is not enough: tickets are the sender's signatures, and the package key comes from its key too. The thief signs a ticket for a fresh key.
So for a withdrawn sender the list is turned round, and names the only keys that are served.

One hole stays. A link's owner shows relays the link's own key, which the sender's key can derive. Barring used links would drop a delivery that was handed off.
Having owners show their own key needs a ticket that the sender never signed, and a new program at every house. So the manual says to revoke such links before the withdrawal.

## Record nodes

A withdrawn sender could still read its records. That is gone, since names, times and proofs are worth stealing too; the manual says to save proofs first.
A withdrawn recipient's receipt is refused from itself and from strangers, but taken from peers and from parties. Refusing it from everyone would fail the reads that write it back,
if it had reached one node before the withdrawal.
