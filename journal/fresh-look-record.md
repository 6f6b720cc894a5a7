# A fresh look at the record

After the fixes for clocks, races and hostile members, the record, admission and the keepers' reports were read
again for the same kinds of fault, by someone who had written none of it.

## Found and fixed

| Fault | Seen | Fix |
|---|---|---|
| A stored receipt of format 1 by a key of small order made its whole set invalid | the set did not open; reads, proofs and an empty node's merge all go through that step | keys are checked where they get in |
| Proposals left the budgets when they lapsed, and their votes stayed good | votes for 3,001 recipients, where the limit is 1,000 | lapsed proposals stay counted |
| A revoked recipient that never had the key ended `status --wait` | exit 0 after 34 ms | the wait and its event need a receipt of someone not revoked |
| Nothing slowed admission when repair fell behind | an offer was admitted while every keeper was behind | the brake below |
| A first keeper could hide a loss | nobody else reported it | the second keeper repeats it |
| A recipient could run up its sender's charge on record | 8 bytes for each pair of writes, without end | a shorter statement refunds |

Saved votes mattered more than the count suggests. Each recipient may have 29 entries, a list from a peer may have 65,536,
and one item that fails stops a whole merge. Three rounds of 1,000 keys of its own, 72 hours apart, would have let one sender
keep every empty node from starting. That last step is arithmetic, and was not run.

## Where weak keys are refused

| Option | Against it |
|---|---|
| In every signature check | released data stops opening |
| The same, and leave out what fails | the views' signed digests cover it, so old proofs still fail; a weak sender's whole delivery vanishes |
| At the handshake, the join, and in records of format 2 | a receipt of format 1 by such a key can still be denied |

The last was chosen. It lets signatures be the standard library's again, with filippo.io/edwards25519 for the check of a key.
Saving 10 µs a signature did not justify resting them all on a library last released in 2023. That library stays for the
rank keys' random function, which neither of the other two has.

## `delivered` by the revoked

A set has no order, so "signed, then revoked" and "revoked, then signed" are one set. If that set were not `delivered`, a
sender with saved votes for a revocation could undo a delivery. Letting the release's reason decide leaves a race in which one
read says `delivered` and the next `cancelled`. So the state stays, and what acts on it asks who signed. The release already did.
A late receipt after a cancel or an expiry deletes nothing: the release was due before it.

## The brake

| Measure | Against it |
|---|---|
| The sum of keepers' backlogs | one relay closes admission |
| Most keepers, by lots or deliveries | one sender's 1,024 tiny spoiled deliveries reach nearly every keeper |
| Most keepers, by bytes | on a quiet network one sender is all the bytes |
| That, and only above half of the limit | a network that is less than half full has no brake |

The last was built; the others were argued. To fake it, members must be most of the volunteers who keep anything, or spoil
15% of what most keepers keep on a network that is half full. Lots beyond the third copy don't count, so `--copies 8` on
eight volunteers does not trip it. The 15% is the first version's figure. The simulator does not run the brake.

## Replaced tests

Three had lost strictness without need. The merge test and the table of due releases had moved to format 1, and now cover
format 2 again. The checker let any `add`, at any time, excuse a delivery that stopped being `delivered`; now it must be able to fall between the two reads.
The other changes follow from new rules: the twentieth that a lone user leaves, stamps in a brief view, members-only keys, and a sender's share of a stripe.

## Looked at in vain

- Replaying an old amendment, certificate or receipt only ever moves a release later.
- A withdrawn sender can't bring its cancel along with a vote: the refusal comes before the commit.
- A grant that comes with a vote is charged like one that is written.
- A recipient's progress holds off an expiry for a bounded time, and a revoked one's not at all.
- A sender can try many delivery ids, but so picks only its own keepers.

## Left as it is

- Relays see the name in a sender's invite. The invite could hold a salted hash, which a party opens in a proof. That belongs with the names in proofs, which nothing shows yet.
- Leases begin anew when a record node restarts. No member can cause that, and an offer needs a quorum.
- A sender's own keys, named as recipients, can add about 7 MB to each ended delivery of 1,000, past its limit on record.
