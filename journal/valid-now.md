# Valid once, and valid now

## The problem

`Membership.Check` and `Standing.Check` accepted whatever some key could have signed in some epoch. That is right for an old proof, and wrong for a decision. Each caller had to remember a second question, and a review found two that did not:

- A middle relay took any holder of a shared invite, expired or not, and evicted the member in that seat.
- A merge took a replaced root key's withdrawal from one lying node. A withdrawal is final.

Going through every caller found three more, with one cause. The nodes' votes for a member cover its serial and its id, but not the invite. So a replaced root key could sign new terms for a spent seat, and they passed:

| Caller | What the former key gained |
|---|---|
| admission of an offer | any quota for a member that helps it |
| a naming or a claim | any name for any member, in a proof |
| a relay's check-in | any volunteer or region, so two copies with one volunteer |

## The types

`Membership.Check` now gives `network.Issued`, which has no terms. `Issued.Confirm` gives `network.Good`. `Standing.Check` gives `record.Report`, and only `Report.Now` gives the `record.News` that a store takes.
`Membership.Terms` still decodes an invite for one that is already on record, so the types stop forgetting and not a determined caller.

## A middle relay and a caller that is not on the roster

An outbound-only relay needs middle relays before it can be listed, so the roster can't be the only test.

| Option | Why not, or why |
|---|---|
| Never evict, and keep a few places for unlisted callers | A stranger fills those places, and no new outbound-only relay can join |
| Refuse expired invites | An invite expires after 30 days, and its member must be able to return after that |
| The caller shows the votes for its join | Relays of the last release don't, and votes say nothing of a withdrawal |
| **The middle relay asks the record nodes** | One round trip at the first attach. It works with old callers, and while the nodes are down nobody could be listed anyway |

At most 16 such questions are open at once. An attached relay that is not listed is asked about again every ten minutes.

## A former key's withdrawal

True ones must still reach a node that lost its disk, years later. Taking them "only during a handover" fails: an empty node takes over in whatever epoch it starts, so a liar would poison it, and the two would then be f+1 for all others.
So a node holds such a withdrawal in memory until f+1 peers have shown it. While it catches up it holds all withdrawals so, since it can't yet tell which keys are good. At the end it stores those that are valid now.
A node that served until the change also takes those of the epoch that has just ended. That gives a thief nothing that it lacked a moment before.

## What is left

The right cure for other terms is a vote that covers the invite's hash. Programs of the last release check the votes byte for byte, and every stored member has the old form, so it would protect only new members and was left.
Instead, other terms replace those on record only while their key is good. An empty node that hears a liar first can still hold a former key's terms for a member. It then refuses that member, like one faulty node, and passes those terms to nobody.
