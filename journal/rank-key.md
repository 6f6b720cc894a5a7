# A rank key that nobody chooses

## The problem

A copy counts while its holder ranks high for the lot, and keepers go by rank too. That bounds colluders
only if they can't choose their rank. Keepers went by the invite's serial, which the inviter picks: with the
same 50 volunteers and other serials, a delivery's eight keepers had only one volunteer in common. A hash of
the volunteer's name is no better. Among 2,000 volunteers an inviter finds a name that ranks first for a known
delivery in about 2,000 hashes.

The key must also be the same for all relays of a volunteer, on every roster and for good, since trimming is safe
only if all agree on the order. And a join must work while f record nodes lie or are down.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Keys that an adversary can choose from | Why not |
|---|---|---|
| A hash of the name, the serial or the relay's key | any | |
| A hash of the votes on the join | any, with one lying node | Ed25519 has many valid signatures for one message, and the liar signs last. |
| Random values that the nodes commit to and then reveal | 4 with five nodes | The commitments need one agreement and the revealed values another. |
| A value from every node | 1 | One dead node stops every join. |
| A threshold signature on the name | 1 | It needs a shared key, made without a dealer, for networks that already exist and again in each epoch. The operator can't deal it, being the inviter. |
| Verifiable random values of a quorum, all hashed | 5 with five nodes, 21 with seven | The next is as simple. |
| The same, of which the lowest f+1 are hashed | 3 and 10 | Chosen. |

The lowest value alone would leave 2 and 3. But a liar knows its own value for every name in advance, so its inviter
could search for a name whose value is both very low and well ranked. Among f+1 there is an honest one, which is
secret until an invite is spent. `TestRankKeyLeavesFewChoices` counts the keys over all quorums.

So against one lot, each colluding volunteer is worth at most three honest ones. One key has to serve for all
lots of a delivery, so the gain against a large one should be far smaller; that was not measured. Each further
try is a spent invite, which the record keeps.

## Why two votes

The first sketch had one vote, as a user's join has. But a volunteer may start ten relays at once. Each hears
another quorum first, so they bid different keys, the votes split three to two, and the volunteer can never join.
Waiting for all five shares makes that rare, and leaves it to one slow or lying node. So there are rounds, and a node that
has seen a quorum for a key votes for no other until it sees a later quorum. A relay needs no pause and no stored state.

## What went wrong

The first test raced three bidders at random against forgetful liars, over 60 seeds. It passed, and it also passed with
each of three planted mistakes in the voting rule: random orders almost never hide a quorum from the right nodes. It now
stands for progress only. `TestNoOrderOfBidsFixesTwoRankKeys` tries every order, for five nodes, two keys and two rounds:
77,385 states in a second. It catches all three. Three rounds did not end in 40 s.

## Cost

A join is six round trips and five commits on each node. On a 32-core machine at a load of 55, `baton dev up` took
0.17 to 0.28 s before and 0.30 to 0.45 s after with 8 relays (three runs each), and 1.3 s and 2.9 s with 200 (one run each).
In `batonlab books`, 2,000 played relays joined and checked in within 7.6 s, for 12.6 s of each record node's CPU.
A relay that has never joined is not listed until a quorum is up, where f+1 nodes used to do.

The random function comes from curve25519-voi. For a while it also checked signatures, in 26 µs where the standard
library takes 36; [that was undone](fresh-look-record.md).

## Later

- Relays with invites of format 1 draw too. Had they kept the hash of their name, a volunteer with one old
  and one new invite would have two keys.
- Nothing in the draw depends on who signed the invite. Invite keys that are delegated must not be able to use
  each other's volunteers' names: that would share a key, and could stall its draw.
- What lasts is the final votes in the invite's standing, not the shares, so new record nodes take keys over with the
  standings. A closing node must also hand on its open draws. A volunteer that leaves its draw open gets new shares in each epoch.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

At a volunteer's first join the record nodes draw its **rank key**, which places it in the rankings of
keepers and holders. All its relays get the same key, for good.

1. Once the invite is spent, each node gives its share: the value of a verifiable random function
   (RFC 9381) of the volunteer's name, under the node's key. Nobody can foresee it, and the node can't vary it.
2. The relay bids with a quorum's shares. The key is the hash of the lowest f+1, so one of them is an honest node's.
3. The nodes vote for it, and then vote again on a quorum of those votes. If two relays of one volunteer
   split a round, the next round settles it. The final votes are stored with the invite.

By its choice of a quorum, a volunteer can pick among 3 keys with five record nodes, and 10 with seven.
Lying nodes add none. Any further try costs its inviter a spent invite under another name.
