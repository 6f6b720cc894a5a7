# Epochs

## The problem

A network could never replace a record node or its root key, so two lost keys of five ended it. Seven nodes also did not start
with two gone: each waited for five peers, and had four (seen with real processes).

The first design was argued only. Closers stop voting and sign the next epoch and a root of their state. New nodes merge n-q+f+1
closed states, and vote for no promise where a closer voted to release.

## The model

`internal/core/epoch/model_test.go` races a promise against a release, or two claims to one invite, through every order of voting, storing,
closing, crashing, taking over and returning on an old disk. Its thresholds are the functions that the nodes call. Its nodes are sets of
bits and not real ballots, so that ten of them fit; `takeover_test.go` holds the real nodes to the same cases.

| Change, with f liars in each epoch | States | Broken |
|---|---|---|
| One of five replaced; the liar, by another; all five | 658,584; 103,312; 67,290 | 0 |
| Five to seven; seven to five; one of seven | 1,268,593; 1,371,526; 1,711,861 | 0 |
| Two claims | 301,847 | 0 |
| All five, and open promises lapse | 29,643,654 | 0 |
| All five, an old disk and no liar | 10,094,018 | 0 |
| All five, an old disk and a liar | 1,706,529 | **6,667** |

The long ones need `-large`; without it they run on four nodes. Each of eleven planted mistakes is found within 42,000 states: one closed state fewer, one
peer fewer for a latecomer, open states that count, a closer that still acknowledges, a closing that a crash undoes, open promises left behind, release votes or
claims or a latecomer's reports believed only from f+1, an inherited release that is not "late", and votes that combine. Stamps, forks and starts are
small enough to be enumerated apart.

## What changed in the design

The first and third came up while the rules were written down for the model, which then confirmed them. The second was the model's own.

**1. One liar could freeze every delivery.** If any closer's vote to release binds the next epoch, a liar votes for all, and no upload under way is ever certified.
Believing only f+1 is unsafe: of three closers just one need be an honest voter. So a vote binds if it would have a quorum with the nodes that
were not asked and f liars. That is one vote of three states, but two of four. A node therefore waits up to 3 s for a fourth state, and the freeze
needs a liar in a network that has also lost its quorum. Invite claims had the same flaw and have the same cure.

**2. A liar and an old disk are one fault too many.** Within an epoch five nodes bear both. I expected the fourth state to give that across
a change too. It does for writes, but the two can hide a release's quorum. Allowing for two deniers would bring the freeze back whenever a dead node is
replaced, and that needs one liar where this needs a liar, a lost disk and a race on one delivery. So a lost disk counts among the f. A node whose store shows that it
missed the last takeover counts as a closed state only if it closes itself, which it does no sooner than 30 s after its start.

**3. Three closers of five can fork.** Two sets of three may share only the liar. It takes two signed drafts, as when an operator changes its mind. Four closers
would end recovery from two dead nodes, and one draft for ever would make a typing mistake final. A second draft now says that it is one, and needs four.

**4. Closing can't follow approval.** Five organisations approve over days, and the second closer stops the network. Approval now only lets the new nodes copy the
record. Nodes close when they see enough approvals and the copies made, so the pause does not grow with the record. A liar that approves and
does not close holds the network until one more operator approves; to rule that out would take seven approvals of seven.

**5. A closing has no root of the state.** It would need a snapshot of a store that goes on changing, and the index's sums are XORs, which prove nothing.
A later state of an honest closer has all that its closed one had, so new nodes merge from the closer itself, by what they lack.

## Retired keys

Without a root, old keys can go on signing for their epoch. Sets must take whatever is valid, or one node's view can't be written back. So the fences are narrow:

| Retired keys sign | Fence |
|---|---|
| anything on a later delivery | its offer names the sender's epoch |
| a release | relays delete only on the newest epoch's, and nodes refuse an old one that no closer's pledge announced |
| stamps | one that is earlier than the time on record is taken only from a peer. Before that fence, a test dated a receipt in 1970 with two discarded keys. Refusing only a stamp that moves the time was too little: two nodes each took one that moved nothing, and merged them |

A present liar gets past the last two. Counting an old entry only where f+1 nodes show it would close that, at the price of a second kind of read. It was not built.

Old releases are voted anew only when a relay asks for one. Doing it for every ended delivery would cost a million votes at each change.

## Finding the chain

A member that was away while all five were replaced knows no node. Retired nodes tell it while they run, but they are meant to be switched off. An epoch proves itself, so
the member asks whoever has the old addresses, whatever its key, and the relays on its last roster.

A relay that was killed just after its first start had saved a roster with nobody on it, and never found the new nodes: 3 of 12 runs of the test. It now also saves
whenever its roster has doubled: 0 of 32.

## Seven nodes, two gone

Five nodes that start can't tell two dead peers from two slow ones that hold a write which two liars hide and an old disk has lost. So a node waits 3 s
for the fifth peer and then makes do with four. One whose store has never caught up knows that it is such a disk, and waits on.

## The pause

`go test ./internal/e2e/epochs -run - -bench Pause`: the longest command of users who run one after another over loopback, at the real timers. Five changes each with 8
relays and three with 200, on 32 cores at a load of 70 to 250. The goal was 10 s.

| The node that is replaced | Relays | `status` | `send` | `receive` |
|---|---|---|---|---|
| alive | 8 | 0.6 s | 0.8 s | 0.6 s |
| dead | 8; 200 | 0.8; 0.9 s | 0.7; 1.1 s | 0.9; 0.6 s |
| frozen | 8 | 0.9 s | 1.3 s | 0.9 s |
| alive, while another is down | 8; 200 | 0.6; 1.4 s | 0.5; 1.3 s | 0.5; 1.7 s |
| dead, of seven | 8 | 3.9 s | 3.5 s | 3.5 s |

Seven pay the 3 s wait for a seventh state. Far users and thousands of relays were not measured. The first version loaded every live record for the pledges and again to take over;
by my estimate that is seconds at peak, so the table of live deliveries now says which may be pledged.

## Under faults

`batonlab faults --replace --deliveries 45`, with `--for 60s` on seeds 1 to 18 (five nodes) and `--for 70s` on the first six seeds with seven nodes, and on 52 and 56, which have liars.

| Nodes | Runs | Changes | Faults on record nodes during them | Lying record nodes | Handed off | Checks of proofs with the first or last file | Violations |
|---|---|---|---|---|---|---|---|
| 5 | 18 | 90 | 547 | 5 | 1,019 | 3,954 | 0 |
| 7 | 8 | 56 | 418 | 4 | 424 | 1,670 | 0 |

The runs with five came before the fence on stamps. Seed 43 also hit a fault of the lab's own, a missing log, so its history was checked afterwards with `batonlab check`. A query must be answered within its 11 s unless more than f nodes
are struck, and a change excuses nothing. Changes took longer where a second node was down beside a dead one: 23 s from the draft in the worst run that I looked at. The
liars in these runs hide pledges, and invent none. No build that was broken on purpose went through them.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

| Outgoing nodes | Closers | For a draft that replaces another | Closed states that a node merges | Or, coming late, those of its own epoch |
|---|---|---|---|---|
| 5 | 3 | 4 | 4, or 3 after 3 s | 3, or 2 |
| 7 | 5 | 5 | 7, or 5 after 3 s | 5, or 3 |

1. The root key or its spare signs a **draft**. A node whose operator approves it lets the draft's new nodes copy the record.
2. Once enough have approved, the new nodes have their copy and a quorum of the draft's nodes is up, each approver **closes**. It stops voting
   and acknowledging, notes that in both its identity and its store, and signs the draft's hash. Those signatures make the epoch. Whoever learns of it is closed too.
3. Each node of the new epoch **takes over** before it answers. It merges closed states, with their open proposals, attachments and draws of rank keys.
4. It also asks for their **pledges**: votes to release, and claims to invites. One binds it if it would have a quorum with all the nodes that were not asked, and f liars.
   A delivery that is so bound takes no more promises, and such an invite no other identity.

Votes and stamps of different epochs never combine. A statement's time is the earliest that any one epoch gives. An offer names the
sender's epoch, and earlier ones have no say on it. Nodes refuse a release of an earlier epoch unless they were bound to it,
and take a retired node's stamp that is earlier than the time on record only in a merge.

A relay deletes only on a release of the newest epoch that it knows, and only while 2f+1 of that epoch's nodes answer it. When it asks for an older release, the
nodes vote for that anew. New nodes start their timers anew, so a release can be late by up to its term.

Every call names its epoch, and a node that is further on has the caller fetch the chain. A member that hears from at most f nodes asks whoever
is at their addresses now, and the relays on its last roster. The chain adds about 1.5 KB an epoch to an invite or a link, and 1.1 KB to a proof. It ends at 1,000.
