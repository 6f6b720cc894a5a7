# Who got what

Tried as a studio's data manager would use it, baton delivered intact and then could not say what it had delivered. The sender's `show` exited 3,
a report named no file, twenty deliveries needed twenty `status --wait`, and `send --json` was silent for the 13 hours of a 6 TB upload.

## Where a list of files comes from

| Option | Why not, or why |
|---|---|
| The relays, for the sender too | The question comes weeks later, when they have deleted it. The sender also has no ticket. |
| The record | Record nodes would hold up to 336 MB for each delivery, for good. |
| **The home** | It already keeps the listing for reruns and proofs, and backups carry it. A second home of the same key says that it has none. |

A report takes the list from a proof with files if it is made from one, and else from the maker's home, and says which.
Making every report carry a proof with files was rejected: that holds the package key, locked only by the files' contents, and reports get mailed around.
`verify` says that a proof's list is only its maker's word until `--files` has checked it. A list of over 1,000 files is folded, so it is in the page but is not printed unasked.

## Events from `send --json`

The manual's own example was `id=$(baton send --json | jq -r .delivery)`, which any further line breaks.

| Option | Why not, or why |
|---|---|
| Events on standard error | It also has plain warnings, and the interface promises objects on standard output. |
| A flag | Every caller that wants the id early must know of it. |
| **Lines before the result, each with the same `delivery`** | The old example then gives the id several times, which the commands now accept. |

So no line comes before the id, and waiting for admission shows only on standard error. Progress thins out as the log does: 13 hours are about 800 lines,
or 52 kB of ids, under Linux's 128 kB for one argument. At one line a second they would be 3 MB. A script that parses the whole output as one object must still change.

## One watch for a sender

`watch --sent` joins two things that existed: the loop, outbox and memory of the past from `watch`, and the events and verdicts of `status --wait`. It works out nothing itself.
It judges 16 deliveries at a time, since one deadline of 9 s for all would leave the same ones `unknown` in every round.

A recipient's watch now takes the earliest deadline first. Sorting alone was not enough: a download of hours that has begun keeps the queue waiting.
So a more urgent one interrupts it, which costs little since a receive resumes. One that has failed interrupts nothing, or a broken delivery could starve the rest.

## A proof for one house

Cutting the others out of the sender's proof is impossible, since the nodes sign a digest of the whole. Hiding them only in the report leaves them in the proof that it carries.
But nodes already sign a recipient's slice, and a request already had a field for "on behalf of". The sender may now use that field for its own delivery. Nothing new is signed, so older programs verify such a proof.

I had assumed that every line of a record has a slice. An unused link has none, since its key can't read the record; that case is refused with its reason.

## Slips

| Fault | Cause and cure | Rejected |
|---|---|---|
| After a Btrfs snapshot a download no longer fitted | The snapshot kept the reserved space, so each write needed new blocks. Nothing is reserved on Btrfs. 150 MB on a 320 MiB disk failed before, and passes | Reserving in steps: another threshold, for a file system that allocates anew anyway |
| Partial data came back after a power cut | Its removal was not synced | |
| `--out s3://bucket/in` made a folder, and signed | Every path that a user gives passes one function, which refuses URLs, `user@host:` and `-` | Refusing only if no such folder exists: the first wrong run has made it |
| Every file was not the whole | A choice of all files and links now includes the empty folders | Telling the user to tick an empty folder |
| The page's limit was for each transfer | Transfers with the same limit share one limiter, a new form starts with the limit in force, and Speed changes it for all of them | Dividing it: each start or end would restart the others. One setting for the page: an urgent transfer could not go past it |
| The page said "could not be asked" for 55 s | It pauses five times as long as a question took, and took `unknown` after 9 s for an answer | |
| Errors said "/Tmp/..." | CSS raised the first letter. Now only a few of baton's own first words are raised | |
| `expire` shortened in silence | It warns with both dates, and the page asks first | A refusal: scripts shorten on purpose, and the command never prompts |

`inbox` fetches titles only for contacts' deliveries that the relays were just judged to hold, and for 3 s in all, since a title lies in a file list of any size.

## The closing story

`TestFiveStrangersALostLinkAndASecondVersion` is one script with two casts, the commands and the page, and the same checks of the reports for both.
Playing it by hand first found more than the test did: a new version dropped the embargo note, houses with a link were never told of it, and they showed as teams.
The test then found that reports listed houses in the order of their keys, and that a house's page had no title for the new version.

In the other order, with the stray link found only after the new version, `revoke` exited 0 with a warning and the stray key then received that version as the house.
It now follows the link's owner into later versions. It does not go back, since leaving a house out of a new version must not void its receipt for the old one.
The name is then free for a new link, and a receipt is no longer matched by name where either version has revoked the key.

Two mistakes of my own: the lab read the first line of `send --json` as the result, which I broke without running its tests. And `delivered` was told once for good,
so after a stranger had signed for a link, no hook heard that the right house had. Its id now counts the receipts.
