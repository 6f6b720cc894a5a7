# Searching for wrong answers about who has what

## The problem

Most of the later faults at commit 2609d00 lay in combinations that no test tried: a link with a revocation, a rerun after an edit, one name for two parties.
Each was mended with a test of its own story. That finds nothing new, so `internal/e2e/whohas` draws the stories instead.

## How it works

A story is a send and about ten steps, for three members and a guest. Four names serve for links, teams and contacts alike, so that they clash.
A model of under 400 lines says what exit code each step must have, and how the delivery then stands. It imports none of the product's code.
After each step every view is read, and everyone tries to receive for whom that changes nothing: those who must be refused, and those who have signed. The others try at the end.

| Choice | Other option | Why |
|---|---|---|
| A story is drawn whole, as data, and its steps name people and houses | rapid's state machines, which draw each step from the present state | such a step means something else once an earlier one is dropped, and they play one story at a time |
| Stories share a network, with users of their own, three to a core | a network for each | most of a story is waiting for terms |
| A wrong view is noted and the story goes on; a wrong exit code ends it | stop at the first | on the released program one kind would hide all others |
| rapid shrinks, but only parts of the failing story are played | play all that it proposes | a play takes seconds, and most proposals are unrelated stories |
| Steps come from slices with no bounds | slices of at most eight | steps stayed in shrunk stories, probably because rapid can seldom drop one from a full slice |
| Choices are drawn from eight bits | rapid's own ranges | those favour the ends, which skews the mix of steps |
| Terms are 0, 3 s or an hour. A release that is due is waited for, unless the next step is an edit and there is time | let every step race with it | "late, but never early" then has one right answer. A step that did race ends its story, and is counted |

## On the released program

237 stories in 200 s gave 23 kinds of finding, with no story written for any.

| Shortest story | Finding |
|---|---|
| Two links; one person uses both | the second line is dated before its claim, and the data goes before `--keep` has passed |
| A person signs and is revoked | the CSV, the page's count and the events say delivered |
| A person signs, the data is released, `revoke` | exit 0, and nothing is recorded |
| A person and a link of one name; `revoke` | the person receives |
| A house is revoked, the other signs, the send is run again | a new delivery for both |

It also found the link's owner who becomes a contact, the withdrawn sender's link that still works, the team's member whom the CSV leaves out,
the failed receive that stays `waiting`, and the rerun with another term that makes a second delivery.

## On the mended program

| Shortest story | Finding | Cause |
|---|---|---|
| Bob signs, is revoked, and is added again | `add` exits 0 and does nothing | it looked for the state `revoked`, and a signer's stays `complete` |
| Bob signs and is revoked; the send is run again | the rerun does not know of the revocation, so a new delivery goes to Bob | the same |
| A recipient is withdrawn; the send is run again | exit 2, so an interrupted upload could never be resumed for the others | every run looked up every recipient's key |
| A team's member fails before collecting the key | no event | only members with the key were gone through |

Looking for the first cause elsewhere gave the worst one, which the search can't find since it plays only the stock program. Record nodes refused a key to a recipient
whose state was `revoked`. One who was revoked in time could sign a receipt, become `complete`, and get the package key. They now go by the revocation itself.
The price is that an honest signer who is revoked can no longer run `check`: the record does not show which came first.

Two more came from the work around it:

- A delivery that only revoked recipients had signed for went from `cancelled` to `expired` at its release. A change of that hour read the reason in the votes, which is `delivered` whenever the record says so. An existing test caught it when the release won its race, and now waits for the release.
- Writing the model's rule for teams showed that `--to-any TEAM=bob,new` brought back a Bob who had been revoked alone, since the command named none of his old fellows. The rule is now simpler: he comes back only if he is the only member given.

After these, 567 stories from seed 78392132 and 455 from seed 1003663925, the second at commit 4b19bf2, found nothing. The ten stories of the long tests take 31 s on two busy cores.

## Where the model was wrong, or the manual silent

| The model expected | The product, which the manual now states |
|---|---|
| `failed` only after the key is collected | a folder that is in the way is found first |
| A rerun reports its delivery though all its recipients are revoked | exit 1, since "safe" would be of a delivery that nobody gets |
| Revoking a team leaves a link that one of its members has used | that link goes too. Otherwise the member would still get the files |
| With `--keep 0`, one who has signed can use a second link and download | its claim completes the delivery, and the release may come first. Such a story now ends undecided |

The model is not wholly independent. I had read the sender's code for `add` and `revoke`, and took from it what the manual did not say: that a team and a link can't share a name,
that revoking a team's last member counts as revoking the team, and which exit code a refused edit has.

## What it leaves out

Faults, commands at the same time, edits before the handoff, `widen`, `watch` and changed programs. A short expiry is not tried after `--only`, which may put it off.
Of older deliveries in a story only the lists are compared. A rerun after an edit that changes the package's size is not played.

## A revoked signer whom the reader can't see

Seed 497554988 of the time: a team's only signer is revoked, so the sender sees `in_custody`, but another recipient's `inbox` said `delivered`. The record's state stays `delivered`, and the reader's slice lacks the revocation.

| Option | Outcome |
|---|---|
| A revoked member's receipt no longer stands for its team | changes what stored records add up to |
| A second bit in the view | released programs would refuse such views, and their proofs |
| Tell recipients the sender's standing instead of the state | a revoked signer would see its delivery reopen, which the fault check forbids |
| Withhold "delivered" only from a reader whose own slice looks complete | Chosen. It needs no new field, and looks to that reader like an added recipient |

A slice's version has a third mark for it, or a list would keep the old answer.

## Links that lapse, and second versions

The model now has looks, failed tries, lapses and passphrases, and in a third of the stories a second version, with steps on either. Their manual was not written yet, so I took the rules from the commands' help and tests,
and read the sender's code for who inherits a version. There is no third version: whether that borrows from the second is the program's choice, and decides when data may go.
For the same reason an `add` to a second version may be refused for anyone whom the first does not name. Events of a replaced delivery are not compared.

| Shortest story | Finding | Cause |
|---|---|---|
| Carol signs; a second version is sent; the first is cancelled or expires | she downloads the first again. If she is revoked from the second, she waits for ever | a signer was stopped only by a release, and a lent delivery has none |
| Bob's try fails; his team signs; the data is released; he tries again | he is told to move files out of the way | his home had the listing, so the folder was looked at first. It was there before versions |

The links' stories found nothing. The model was wrong three times: a signer can still look at its link after the release, a rerun refuses another passphrase also for a link that has lapsed,
and revoking a link of a released version exits 1, but takes its owner off the later one all the same.

With `-released`, which draws only what commit 2609d00 could do, 287 stories from seed 103485738 found the five faults of the table above again on that program.
