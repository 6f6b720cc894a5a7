# Merges that always end

## The problem

A node must merge from its peers before it answers. So anything that one node stores and another refuses is fatal: two restarts end the quorum. Two such things were known.

- A sender named 1,000 keys as links and again as people. That made 2,000 signers and about 67,000 entries, and a merge took 65,536.
- An invite key signed one seat for two volunteers. The merge took the member of one and the rank key of the other, which no peer accepts.

## Size

My first plan was to work out the true bound and raise the limit. There is none worth having. Each node keeps to a budget, but a statement needs only 4 of 5 votes, and with a liar only 3 of 4, so a record reaches 4/3 of every budget, and 5/3 with seven nodes.
Worse, an invite key chooses the size of the invite inside a naming. Seventeen namings of 4 MiB passed the 64 MiB of a reply. And stores that have such records must go on working.

So a merge has no limit: a record comes in pages of 16 MiB. The cursor is an entry's place in the order, not its index, since entries are replaced between pages.
Votes bound what readers must take: a key that is both a link and a person counts twice, and a naming or a claim has a largest size.

The same cliff was in the pledges: five invite keys could leave more claims open than their reply of 16 MiB held. They are paged too.

## One bad item

An invalid item used to fail the whole merge. It is now skipped, and the peer still counts toward catching up. That looks unsafe and is not: a liar could always leave the item out and be counted. It rests on honest nodes never showing an invalid item, which is what the search checks.

## Two invites for a seat

Keeping the first gives valid standings that differ for ever. The lower hash now wins, and a rank key goes only with the invite that it came with. Keeping a rank key whenever the volunteer matched was my first idea, but it depends on the order when three invites meet.
The digest had to tell the invites apart, or nodes would never exchange them. Changing it for every member would have made a restored node and its peers fetch all standings from each other, so it changed only for invite keys' seats.

## The search

`TestSearchOfMerges` plays random stories on five real nodes whose loops don't run. A sender, recipients, links and an invite key sign what they like, for any subset of the nodes, and one node may vote for anything. Then:

1. an empty node must take all that each one stores;
2. two empty nodes that merge in opposite orders must agree, and so must the five;
3. every party's view must fit the wire and be valid;
4. with one item damaged on the way, all others must arrive.

`TestSearchOfMergesAtTheLimits` makes every move that adds to a record, in a random order, as far as its limit.

The first version passed at once, and coverage showed why: in 40 stories no claim was decided and no receipt stored. Moves drawn evenly almost never meet their preconditions. Stories now open like a real send, and each uses only some kinds of move.

On commit 2609d00, from new seeds, with each finding's check switched off to reach the next:

| Found | After |
|---|---|
| a damaged item stops the others | 2 stories |
| a recipient's slice is invalid, which was new | 1 story |
| no empty node takes a standing with another invite's rank key | 8 stories |
| a record of 67,544 entries is too large to merge | 1 of 11 stories at the limits, which take minutes each |

The new one: if a link's key itself claims another link, that claim came into the first owner's slice without the naming that it rests on. That owner could then read nothing. A slice now leaves out what its links' keys do as owners.

After the fixes, at commit caf56d5, an hour on one core from new seeds found nothing: 2,825 small stories, and 27 at the limits.

Stories now also sign versions, loans, replacements and expiries, which name their own delivery, a second one or none, and links that lapse. That found nothing.
