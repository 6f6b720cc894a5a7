# A correction and a contact's new key

## The problem

A new version inherits the ids of the earlier one's recipients. Its sender thinks in names. A model that tried the page gave the contact Frank a new id, and sent a correction. The form said "It goes to Bob, frank". The old key got the files, and the new key was told that there is no such delivery. The command and the Go package did the same.

The record can't show this. It has ids and the names in invites, and knows nothing of a sender's contacts.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Ask about every heir who is no contact | It stops each correction to a pasted id or to a link's owner, which are most houses |
| Follow the name to its new id | That is a guess. A name may be used again for another person |
| Note each recipient's contact name at the send | It misses those whom `add` or a deputy named later, and every delivery of an earlier release |
| Keep the ids that each name has stood for, and ask about any heir among them | It asks for ever. One id that was once pasted under the wrong name would stop all later corrections to its real owner |
| The same, and note with each delivery the changes that came before it | Chosen |

A first idea was to clear an old id once it gets any name again. That fails when two contacts' ids were swapped: both ids get a name again, and the correction goes to the wrong person without a question. Comparing times was left out too, since it rests on the user's clock.

## The rule

A send inherits no id whose contact has been given another id, or was removed, since the replaced version was sent. It exits 2 and names them. Naming the recipients is the decision, and the next version does not ask again. A contact that only got another name is no change. Names that differ only in case count as one.

A removed contact counts because a stolen key is often removed before the new one arrives. Groups already fail in that case.

The rule also covers the rerun of a stopped correction. It costs one small file in the home, `former-contacts.json`, and one read of it for each send.

## What it can't know

Earlier releases kept no former ids, so a change made before the upgrade is not seen. Nor is a second contact that is added while the first stays, unless [its name is like the first's](bugs/leftovers-of-keys-and-patterns.md).

## Tests

`TestEveryChangeOfAnHeirsKeyNeedsOneDecision` plays random edits of the contacts between corrections. Its model only compares the address book at the last send with the present one.
With the check taken out, it failed on all four of its seeds.

A model tried the rule on real processes. It asked about a team's member and about a recipient who was added later, also in a dry run and with `--again`. It asked once without need: a contact had stood for an id by mistake, and that id was later added to the delivery under its own name. The note of earlier changes covers only the first recipients. That errs on the safe side, and stays.
