# Release votes

## The problem

Only a release deletes data, and it needs q votes. A certificate, an added recipient and longer terms
are promises that need q votes too. With no leader, the two can race: the last recipient signs while the
sender adds another. The sender must never be told "added" for data that is being deleted, with one node
lying and another back on an old disk.

## The rules, and what each is for

Two quorums of five or of seven share three nodes. Take away the liar and the forgetful one, and one steady
node has voted for both sides, in some order. So it is enough that one node never contradicts itself:

1. It votes to release only if that is due however its open proposals end.
2. After that it votes for no promise.

Rule 1 has a cost that the first design missed. A sender that is killed between its two round trips leaves
a proposal open for good, and the delivery is never released. Three ways out were weighed; only the last
was built.

- **Nodes finish the sender's job**, by gathering the missing votes. It needs a second proposer, with the
  attachments, and it is stuck on a certificate that the other nodes reject.
- **A withdrawal for each kind of promise.** Revoke and cancel are that already, but terms would need a new
  one, and a dead sender signs none.
- **Open proposals lapse** after the abandonment time. It is a few lines, but it breaks rule 1: a sender can
  sit on q votes until they lapse, and write them back while the release goes through.

The lapse needs one more rule, which moves the sender's moment of success from the votes to the write-back:

3. A node that stores a promise after its own release vote says "late", and the sender does not count it.

## The model

`internal/core/record/model_test.go` explores every order of vote, store, release, lapse, and one return to any
earlier disk with catch-up from any sufficient set of peers. Honest nodes run the real `Ballot`; liars sign
everything. The three races (certificate, recipient, terms) give the same counts.

| Nodes | Lapses | States | Promise has q votes and is released | Sender told yes and released |
|---|---|---|---|---|
| 5 | no | 516 | 0 | 0 |
| 5 | yes | 17,459 | 2,864 | 0 |
| 7 | no | 2,490 | 0 | 0 |
| 7 | yes | 224,859 | 41,261 | 0 |

To see that it can fail, each rule was removed in a throwaway build (five nodes, added recipient):

| Removed | Without lapses | With lapses |
|---|---|---|
| rule 1 | 1,330 states with both quorums | no false yes |
| rule 2 | 742 states with both quorums | no false yes |
| rule 3 | safe | 1,186 states with a false yes |

So rule 3 alone protects the sender. Rules 1 and 2 are still needed for readers, who see a statement as soon
as it has q votes. With two liars and an old disk the model finds a false yes at both sizes, and a test keeps
that limit on record: seven nodes bear two liars, or a liar and a lost disk, but not all three in one vote.

The first version let any node's clock run on at any time, and had 1,469,916 states for seven nodes, at 21 s a
race. Time changes nothing for a node with no open proposal, so that move is now left out.

## What is left

If a sender stalls for the whole abandonment time between its two round trips, readers can see its promise on
record beside a release. The sender itself is told that it failed.

## Other decisions

- **Ask before voting.** A release vote is for good, so a node that was cut off from a sender's signs of life
  and voted "abandoned" by itself would use up the delivery's one spare node. The leader first asks whether the
  release is due on q nodes. This was reasoned, not measured.
- **A clock of running time.** The date can jump a year. Each node counts how long it has run, and at most 5 s
  between two readings, so a frozen node does not wake up to find every sender silent. The price is that
  downtime delays `--expires`.
- **Everyone revoked is not "delivered".** Otherwise revoking a mistyped recipient before adding the right one
  would delete a 13-hour upload at once.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

| Reason | Due on a node |
|---|---|
| cancelled | at once |
| delivered | `--keep` after it learned of the last completion, naming or revocation; never if only revoked recipients have signed |
| expired | `--expires` after it learned of the certificate, or of that term if that was later; also during the grace |
| abandoned | before the handoff, `abandon` after the sender's last sign of life; at once if the sender is withdrawn, or its late grant does not fit |

A download that is under way holds off an expiry until it has shown no progress for three times `heartbeat`, or for the term
itself if that is shorter (10 s at least). No recipient can stretch that past `abandon` (a minute at least). A recipient
signs its step again, three times in that time, while it verifies more bytes.

A node times these on a clock that counts only how long it has run, over all its starts. It never reads
the date. Time that a node is down or frozen does not count, and a node on an empty disk starts its
timers anew, so a release can be late but not early. The clock is saved with every commit, every `gossip`
and at a clean stop.

When a release falls due, the nodes take turns to lead it, 150 ms apart. The leader asks whether it is due
on q nodes, only then asks for their votes, and writes those back. Relays hear of it through the roster,
and fetch and check the votes.

If the vote splits, the data stays and the sender's command fails. Its revoke or cancel then frees the
other nodes. An open proposal also lapses after `abandon` (a minute at least), so that a sender who was
killed halfway can't pin the data for good; rule 3 covers a sender who comes back after that. Its votes stay good,
so it still counts against the limits. A seal never lapses, or a second root could follow it.
