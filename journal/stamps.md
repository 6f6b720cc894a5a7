# Stamps, terms and the end of a delivery

## The problem

Format 1 dated everything by its author's clock. Each of these was seen with real processes.

| Done | Result |
|---|---|
| A sender and a recipient with clocks 30 days slow | a handoff and a receipt a month early, in a proof called genuine |
| A recipient signs again after the release, dated 2001 | the proof shows 2001 |
| The sender cancels after the release | `delivered` becomes `cancelled` |
| A revoked recipient signs without the key | the data is deleted |
| `expire --expires 30d` beside `expire --keep 7d` | both exit 0, and one is lost: 10 of 10 in one process, 6 of 6 as commands |
| A certificate dated 14 h ahead, and later `expire --expires 2s` | released after 93 ms |
| The expiry passes during a download | exit 3, with nothing kept |

## Where a stamp lives

| Option | Round trips added | Why not |
|---|---|---|
| A time in each vote | 1 for a receipt, which has no votes | The author picks which q votes to show, and when. Votes can be saved up, so a time in one is not a time on record |
| Each node keeps its stamp to itself, and shows it in its view | 0 | The time depends on which q nodes answer. Every lost disk moves it later, and after all have been replaced it is gone |
| The author writes q stamps back | 1 | It can write another q later, or none |
| The nodes vote on one time | 0, in the background | They see different stamps first, so the vote splits, and there is no leader to settle it |
| **Stamps are statements in the set** | 0 | Chosen |

The set keeps each node's earliest stamp, so the (f+1)th earliest can only fall as stamps arrive, and never below the first honest one.
A node adds no stamp to a statement that has 2f+1, so one that was down or wiped changes nothing.

Only a proof writes stamps back: one round trip, and only in the 10 s or so until the nodes have merged. Other reads don't, or the
first `receive` after every handoff would pay that trip. A statement that reached fewer than 2f+1 nodes needs a write-back anyway,
and the replies bring the stamps. The first try asked for the views again instead, which cost two trips more.

Stamps also made the nodes' digests differ until the next merge, so that a listing read every fresh record again. A test of call counts caught that.
Listings now compare a digest without the stamps.

## Drift

A time that can never move needs agreement, which one round trip can't give. What is left is a stamp that is seen late: a fifth node's, or a liar's.
It moves the time from the (f+1)th honest stamp towards the first, once. The honest stamps are as far apart as the nodes' clocks and their distances
from the author. Rounding up to a second makes a change rare where that is milliseconds. With nodes on several continents a liar can still
gain one second; it can't gain more, unless the author gave the statement to one honest node earlier, which is then the truth.

Pushing each stamp to the other nodes at once was weighed: 20 more calls for each receipt, to shorten a window of 10 s that the rounding already covers.
Rounding down would have shown a time before the truth. Nodes add the second to an expiry that counts from the handoff.

## Terms

A `terms` statement held both terms and counted from the handoff. So the sender had to guess, by its own clock, how long ago that was, and two edits
overwrote each other. An `amendment` names only what it changes, and its expiry counts from when each node stores it. No clock of a user is left in it.
The date shown is the (f+1)th earliest stamp plus the term, and the release needs q nodes' own timers, so it comes no earlier.

Making nodes vote for one edit for each number was rejected: a split vote sends both commands to higher numbers, where both win with stale contents.
For format 1 the command asks the nodes how long they have known of the handoff, and merges an edit that ran beside it with a second statement.

Numbering edits on two machines showed a hole in the third [release rule](release-votes.md). A node called a promise late only if its number was above
all that the node had seen, and a concurrent edit may have a number that it has seen. The model got that race and six others. With five nodes and lapses,
1,186 of 19,143 states told the sender yes for data that was released. Nodes now also note which promises came after their vote: 0 of 17,459, and 0 of 224,859 with seven.

## The end

`delivered` outranks `cancelled`. For what comes after a release the set has no order to go by, and the sender chooses its own numbers. But a release has
q-f honest votes, and each gives its reason, so that many decide whether a later cancel or naming counts.

A revoked recipient's receipt still counts for the state, and only not for the release. Had it not counted for the state, a sender could save the votes
for a revocation, and undo `delivered` with them later.

## A download at the expiry

| Option | Why not |
|---|---|
| A fixed extra time for anyone who has the key | a killed download would add it to every expiry |
| Time for each new twentieth | one takes 6.7 hours at 6 TB and 100 Mbit/s, so the wait for a dead download would be as long |
| **The recipient signs its step again while bytes arrive** | Chosen. The statement replaces the last, so the record does not grow |

At the default timers that is one write in ten minutes for each download: 20 a second, were all 12,000 recipients of a peak fetching at once.
Progress is only a claim, so the whole overtime ends after `abandon`.

## A read that wrote back all but the stamps

Reads left stamps out of their write-back, "since they decide nothing". But they are shown. With two nodes stamping a receipt 1.3 s before the
other three, a `status` showed the early time, and a proof from another quorum the late one, until the nodes' next merge.

Writing back every stamp cost each read a round trip and a sync in the ten seconds after a handoff, which is when short receives begin: three tests of
call counts caught it. Showing a time that needs no write-back does not work, since a later read can't know what an earlier one showed.
So a node gets stamps only if its own is missing, or falls in a later second than the one shown. Any later quorum has f+1 honest nodes of this one, each with
a stamp that early. Stamps of former record nodes stay out: nodes refuse those from users, and one liar could have blocked every read.
