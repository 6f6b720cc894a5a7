# Deputies

## The problem

In a trial of a studio's week, nobody could revoke a leaked link on the coordinator's day off. The only remedy was to share her key, and then the record could not say who had done what.

A deputy must list, add, revoke, expire and cancel with her own key. Once her removal is reported as done, no new edit of hers may take effect. Relays that are upgraded late must lose nothing.

## Where her right is kept

| Option | For | Against |
|---|---|---|
| A signed power of attorney, carried in each edit | needs no state | can't be taken back, and gives her no keys and no list |
| An appointment and a dismissal in each delivery | one mechanism, all in the record | a removal is one vote for each delivery ever sent, and is half done if it is killed. What a reader may see would shrink as a set grows, and a read takes the union of the nodes' views |
| **An appointment in each delivery, and one word for each deputy beside the records** | a removal is one write. A set's rules only ever allow more, so merges stay free of order | a new kind of item on the record nodes |

We chose the last. A set takes an edit by anyone who was ever appointed, if a quorum voted for it. The nodes look at the member's latest word in the commit of each vote.
There is one word for each pair of member and deputy, not one list. With a list, two homes that change it at once could undo a removal.

At first a former deputy who is also a recipient went on seeing that delivery's whole record. With a slice, one lying node could answer first with the whole, and make her reject the honest ones. She now gets a slice, and a read that fails in that way goes through the same answers again and takes only slices.

A send puts its offer on record and then reads its deputies. `deputy add` writes the deputy and then lists the deliveries. So one of them always sees the other. The read costs a send one round trip, beside its upload.

## Edits that have their votes

Votes stay good, so a deputy could gather a quorum for a cancel, keep it, and write it after her removal.

| Option | Result |
|---|---|
| The removal lists her edits that stand, and voids the rest | a cancel could be acted on at one node and void at another, after the data is gone |
| The sender outranks them, as it does its own interrupted edits | nothing outranks a cancel, and restating a term restarts it |
| **`deputy remove` finishes them, and says so** | she gains nothing that she could not have done a moment earlier |

Any quorum shows the sender every edit that had a quorum's votes. The nodes vote for a former deputy's edit only if the sender brings it.
One node's word must be enough to show such an edit. So a lying node and a former deputy together could slip a new edit into a repeated `deputy remove`. A removal therefore ends by signing that it is settled, and only an unsettled one finishes edits. A note in the home would not have bound the sender's other computers.
A removal that can't finish an edit used to warn and exit 0. It now fails, and stays unsettled.

## Tickets

Relays serve whoever has a ticket signed by the sender, which a deputy can't make. A chain of signatures in place of the ticket would change the frames of every download, and a removed deputy could go on making tickets.
Relays already ask the record nodes whom to refuse. That answer now also lists whom deputies have named, and f+1 nodes must agree. Older relays skip the new field and refuse those recipients, and still learn whom to bar.

## Whom a former deputy has added

Her edits stand, but a correction has a new key. At first a send refused only to carry over a former deputy who had added herself. She could get round that with a link that she used in a second home, or if one correction had already copied her name.

| Option | Result |
|---|---|
| Carry them over | She goes on reading new versions after her removal |
| Leave them out, with a warning | A true house misses the correction, and nothing calls it overdue |
| **Refuse, and have the sender name the recipients** | It costs one longer command for each package |

The record does not say whether a recipient was named or inherited. So the send looks through all versions, unless the one that it replaces was begun after the removal. That compares the sender's clock with the record nodes'.
An unused link of hers is carried over, since only the sender sees the new one.

## Smaller choices

- Her cancellation is the one fixed statement by which an upload link's maker cancels, and passes the same checks.
- A deputy could have locked the sender out, by signing the highest number or by using up the revocations. She gets half of the numbers and three quarters of each limit.
- A slice has an appointment only if that deputy has signed some of it. So naming a deputy changes nothing for recipients with older programs until she acts.
- A link derives from its issuer's secret, so only the issuer can show it again. Deriving it from the package's key would have given a former deputy every later link.
- A version with only the changes is for those who signed for its base, which a deputy who was named later could not read. She is now appointed to the base too, even after its release. A list of the signers in the new version would have shown the recipients to each other.
- A proof with files is locked by their bytes, so a deputy runs `check` first. The nodes delete her wrapped keys at the release, and we kept that, so she can't make one later.
- The operator voids by the invite's serial, since that is all that an operator knows of a member.

## What was checked

The release model has three more races, in which the promise is a deputy's. The search of merges appoints, removes and voids deputies who are also recipients, and the search of who has what gives half of its stories a deputy.
From new seeds, 450 stories of merges and 302 of who has what found nothing.

By hand, deputies and a removal outlasted the replacement of all five record nodes. With two of six relays at commit b613c1b, a recipient whom a deputy had added got its files. That release's `receive` worked beside a deputy, and its `status` failed once she had changed the terms.
The story of a coordinator's day off found that a deputy's mail had no title. A look at the log found that her cancel, whose number is fixed, was listed before the handoff.

[A fresh look](fresh-look-desk.md) has the fault runs.
