# Keeping a delivery to some relays

## The problem

A studio's contract says where a film may be stored. A delivery could land on any relay, and repair moved it on every day.

## One view of the roster

Every rule about copies already takes a roster. So the filter is a smaller roster, `Within`, and ranking, shares, placement and admission's measure are unchanged.
Keepers stay on the whole one: lookups need no knowledge of the filter, and a widening moves no keeper.

One rule did not follow by itself. A relay takes three even shares of an offer at most, and an even share of 2,000 relays is too little for one of 50.
The share is now of the allowed relays.

## Splices

| Option | Against |
|---|---|
| Let outbound-only relays hold, since a middle relay sees only TLS | The bytes cross a relay outside the region, which is what the contract forbids. |
| Dial only through allowed middle relays | A holder picks its three for all deliveries, and changes them at will. Each reader would need an address for each delivery. |
| **Only relays that can be called hold it** | Where half are outbound-only, a restricted delivery has half of the room. |

## Widening

| Option | Against |
|---|---|
| The sender tells the keepers | They change, and keep nothing on disk. |
| It travels in the grant | Grants are in lot files, which are never rewritten. |
| **Relays ask the record** when the filter holds them back | the first order or want may be refused once |

A widening only adds, and the sender's signature is all that it needs. So a relay that has not heard is merely stricter, with one exception.
Surplus lets a copy that does not count be dropped whatever its rank. A holder in an added region that has just restarted would take its own copy
for such a one, while another holder counts on it and drops too. So a relay drops nothing that it does not know itself to be allowed.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

- Admission also asks whether those relays have room. Every other delivery counts with the part of its own relays that they share.
- A relay takes no lot that it may not hold, and gives no piece to one that may not. A holder that becomes outbound-only counts no more, and serves only relays.
- Keepers may be anywhere. They see who holds what, and the 16 KiB slices of ciphertext that they audit.
- `widen` puts an amendment on record. Relays ask for it when a lot is short, or the filter makes them refuse.
