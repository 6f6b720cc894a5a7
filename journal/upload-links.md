# Upload links

A house that had received by link could not send its work back. In a trial that a model ran as a studio would, that took an invite from the operator, a join and the studio's id, and the studio's `watch` then called the house untrusted.
An upload link lets a stranger send one delivery to one member, on her quota. [The record](../docs/design/record.md#upload-links) has the rules.

## Where the terms live

A link has room for 64 bytes beside the network's addresses. The terms, the member's signature and her invite take about a kilobyte. So the link carries the hash of the signed terms and a seed, which is the shape of a download link, and the record nodes keep the rest.

| The nodes keep it as | Why, or why not |
|---|---|
| An invite | Invites already have a claim and a withdrawal. But two homes that race can spoil an invite for both, and every list of members would need an exception |
| A delivery with no data | It would get claims, merges and reads for nothing. But admission, releases, lists and keepers would each need an exception |
| **A third kind of item, merged like the other two** | Chosen. A node that is not upgraded sees an item that it can't read, and says to upgrade |

## One owner

The first design gave each node one durable vote, which a home gave back if it found no quorum. A home that got two votes of five and then vanished would have blocked the link for good.
The second let votes lapse. A home that paused between its quorum and its write could then displace one that had been told that it owned the link.
Both were attempts to avoid the rounds that download links use. In the end it was less code to use those: the statement, the calls, the client and the voting rule are the same.
The bids are part of the merged item, so a lost disk or a new epoch needs no code of its own.

## One delivery

Spending the link could have been a second vote, with rounds of its own. Instead a node votes for a handoff only if every other delivery by the link has ended without one. Any two quorums share an honest node, and that node knew of the first delivery.
The price is that a house has one upload at a time, so starting again cancels the unfinished one.

## A revocation that races the handoff

A node stores a revocation and votes for a handoff in separate writes, one wholly before the other, and its answer to the revocation says which came first. If no node of a quorum has voted, no handoff can get a quorum.
Otherwise the command warns that it may still go through. Making the revocation win always would delete data for which a house has been told that it is safe to go offline.

## The member cancels

At first only the house could cancel a delivery after its handoff. So whoever found a link could fill the member's quota for 30 days, unless she downloaded the garbage and signed for it.

| Option | Why, or why not |
|---|---|
| `request --revoke` also ends the delivery | A member who tidies her links would delete work that she has not seen, and the delivery's proof would not show why it ended |
| A new statement by which any recipient declines | It needs its own rules for teams, votes and releases, and older programs can't read such a record |
| **She may sign the delivery's cancellation** | Chosen. Its votes, the release and the proof are those that exist, and its author shows who cancelled |

The sender here may be hostile, which reading the code showed to matter twice. It can number a statement so high that no later number is left, and it can use up the 64 cancellations for which a node votes without letting one take effect. So her cancellation always has the number 1, and needs no room in that budget. A test plays the second trick.

## Programs that are not upgraded

Relays refuse an offer with a field that they don't know, and volunteers upgrade late. But they never check the claim to the invite in an offer, since the record nodes have. So the link's proof goes in that place, and relays of commit b613c1b hold such deliveries.
They count them to the first seat of the member's invite, which matters only for their shares of space. Older record nodes and `verify` do check the claim, and refuse the offer, which is right for something that limits access.

## Smaller choices

- The name of the link is the member's own word. It is never shown as `from_member`, or anyone could make a proof "from" any studio.
- The delivery always expires, by default after 30 days. A delivery that the member overlooks would otherwise take her quota for good.
- An upload that began in time has 72 hours more. A hard end would throw away terabytes at 99%, and no end would let whoever holds an open offer deliver months later.
- A send scans its files once before it claims the link, so files that are too large leave the link free for another computer.

## What the tests found

The first fault run broke on both of its seeds. A house whose link was revoked just after its claim was told that the roster is "for the network's members only". The first version explained only a refused offer or handoff by the link; now every unexplained failure asks about it.
`status` also failed for the house, since it asked who is withdrawn, which a guest may not.

## A trial by another tester

A model that had not written the code then tried the links as a studio and a house would. On real processes it tried kills, revocations, a lapse, a withdrawn member, and the replacement of all five record nodes during an upload.
In fake time it ran 96 races of three homes for one link, with random kills, record nodes cut off, and revocations. It found no loss, and no link gave two deliveries. It found these faults in what users are told:

| Seen | Now |
|---|---|
| A house that ran its send again after the studio had signed was told only to ask for a new link. If its first run was killed at the handoff, it would upload everything again | The message names the delivery, and says how to see whether it has arrived |
| A revoked or spent link also printed that the roster is for members only | That line is left out |
| `show DELIVERY`, which `request --revoke` recommends, gave a bare id as the sender | It names the link |
| A `watch` without `--requests` said only "untrusted" | It names the flag |
| A `watch --from HOUSE` took what that house sent by an upload link, without `--requests` | It needs the flag too. The key is one that the user has named, but a link also serves a key that the network has withdrawn or never admitted, and one rule is easier to rely on |
