# A rerun keeps its upload, undoes no edit, and counts before it says "safe"

This follows [What makes two runs the same send](the-same-send.md), and reverses two of its rules: the terms are no longer part of a send's
identity, and a lost lot no longer means a new delivery.

[A send never edits](send-never-edits.md) has since replaced the three-way comparison, and the rule that a package of another size only draws a warning.

## The problem

Each of these was seen at commit 2609d00, and each now has a test that fails there.

| Seen | Root |
|---|---|
| Stop and Resume, or a repeated send, said "safe to go offline" with one copy of every lot | "certified and not lost" was taken for safe, in two places |
| A corrected title cancelled the upload and blamed the source. Another expiry made a second delivery | the journal's name hashed the terms, and the title is in the listing's hash |
| A rerun after a revocation made a new delivery for the revoked house. One after `expire` restored the old term | the run compared the command with the record, and took any difference for a new wish |
| `widen` exited 0, and the upload never used it | the sender read the holders from the offer |

The common root is that a run could not tell who had changed what. It knew the command and the record, and not the last command.

## Three-way comparison

The journal is now named by paths and people alone, and keeps the last run's request. What differs between the two requests is the user's new wish, and
becomes an edit. What differs only in the record is an earlier edit, and stays, with a warning.

| Option | Why not |
|---|---|
| Make the record equal the command | undoes `revoke` and `expire` |
| Never edit on a rerun | `--expires 30d` would exit 0 on a delivery that ends tomorrow |
| Name the journal by paths alone | two sends of one master to two lists at once are common, and must not revoke each other. Only the page's Edit, which names the earlier delivery, moves a journal to other people |

An offer fixes its copies, and holders can only widen. More copies or narrower holders need a new delivery, and the earlier one is cancelled unless it
was handed off: recipients may be fetching that, and its links are passed on. Fewer copies keep the upload, unless too few of its volunteers answer, since that is
the usual reason to ask for fewer.

A cancelled delivery is still followed by a new one. The released guide says so, and a cancel shuts out nobody in particular.

My first rule refused every new delivery for someone who was revoked in the last. The script that plays the first version's guide failed on it: it revokes a house, and later
sends other files from the same folder to the same group. So a package of another size only draws a warning. Equal size with other times is refused without reading it.

## The title

The title is in the listing, which is in the first pieces. The offer fixes the listing's length, and relays may have signed for those lots.

| Option | Verdict |
|---|---|
| Seal the first row again | the same piece would have two signed hashes, and the length is fixed. The nonce is no obstacle, since it is a keyed hash of the text |
| A sealed title in an amendment | signed bodies must be canonical, so a released program can't read a record with a new field. A corrected typo would lock out every recipient who has not upgraded |
| Keep the first title, and say so | chosen. `--again` pays for the new one |

The amendment is right for the next format. The journal's own copy of the listing went: the memo has the same bytes, and keeps them after the handoff.

## Safe

There are two ways to the word: the upload's roll call, and `count`, which is `baton custody` with a bound on the age of the answers. The result has a field
for it, and the command and the page print the words only from that.

| Holders show | Never told "safe" | Told once |
|---|---|---|
| all copies | safe | safe |
| short | makes the copies | exit 0 with the true count, and not the words |
| endangered or lost | makes the copies | makes the copies |
| silence | makes the copies | waits |

A large delivery is nearly always short of some copy, and mending needs the pieces' hashes, which are deleted at the handoff. Reading 6 TB again for what
keepers do in minutes would be waste. For an endangered one the source is read once to rebuild the hashes, they are checked against the root, and the ordinary
resume sends only the missing lots. The delivery and its links stay the same.

Others of the kind, found on the way:

- With `--mhl` the words came after the hash list, which takes hours. The copies are now counted again after it.
- The page dropped a stopped row once a certificate was on record, though that send had never been safe.
- A source that changed during a resumed send cancelled a delivery that was already certified.

## Widening

The sender asks for widenings with each roster, and on finding one ends its machine and resumes. That needed no change to the engine. The first test passed while the
real case still hung for 45 s: a keeper's look just before the edit made each relay keep the old list for a whole round. A relay that refuses a lot now asks
again after 2 s, and the test widens only once the send is waiting.

## Smaller ones

- **A file longer than its size.** A probe one byte past the end of every file, during the scan, would fetch each file of a cloud drive for a dry run, and it broke the
  test of a drive that fails in mid-send. So only empty files are probed there, and the others when their last byte is read.
- **A share that hangs.** Marking each file call would miss the next one that someone adds. All else ends with the context, so a transfer that outlasts it by 3 s
  is in a file call, and is left behind with its lock.
- **Revoked alone.** The record has no such mark, but a team's revocation gives all its members one number. A member with a lower one went alone.
- **One name, two parties.** Refusing the second at `add` can't work, since contacts change later. A revocation takes all that the name means.
