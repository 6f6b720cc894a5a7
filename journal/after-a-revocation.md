# What is shown after a revocation, and other false words of the page

A model tried the page of commit b613c1b in Chromium as a new user. No data was wrong, but in ten cases the page lost work or said what was not so. Five of those also showed in the commands.
[The page's Edit](page-edit.md) has one of them. These are the others that needed a decision.

## The time of deletion

Record nodes count `--keep` from the last receipt, naming or revocation. `kept_until` counted only from the last receipt, so after a late revocation it lay in the past while the data stayed.

| Option | Why not |
|---|---|
| Have the record nodes stamp namings and revocations | a new use of a signed statement, and more stamps in every proof, for a time that is only shown |
| Correct `Record.KeptUntil` | A recipient decides by it whether it must hold off a release. With a sender's date in it, a fast clock could cost a download |
| **Keep that as the sure lower bound, and show a second time** | chosen: `KeepFrom` includes the sender's dates, and no decision rests on it |

Only edits after the handoff count, and the sender now takes their dates from the record nodes' clocks, for one more round trip. An edit by an earlier release is still dated by its sender's clock.
Revoking someone who is revoked already keeps the first date but restarts the nodes' count, so the time that is shown is then too early. A time that has passed is never shown as the end.

## One receipt, several lines

A receipt is signed by a key and not by a line, so the record puts it on each link that the key has used. A revoked link thus "took the files and signed" at the time of its successor's receipt.
The first rule compared the receipt's time with the revocation's. That needs two clocks to agree within a second, and the model of who has what could not predict it.
The rule now uses only the order of revocations: a receipt shows on the lines that its key kept longest. A link that really signed before it was replaced by the same home's next link shows only "has the key". That says less, and nothing false.

A revoked signer's `time` stays that of the receipt, since scripts read it beside `state`. The revocation's time is the new `revoked_at`, and that is the one that people see.

## A used link

`add` could refuse a name whose link is used, or issue a second link. A refusal would fail the harmless repeat of an `add`, and a second link under one name would make `revoke` ambiguous.
The link is marked with its owner instead. Commands and the page then print that it is used, and how to get a new one. JSON keeps the secret, so scripts go on working.

## One consent for files of the right size

A refusal named the files of the right size as doubts, but "Replace them" covered only the sure conflicts. The download then failed on a doubt at its very end.
[An earlier decision](page-rows.md) wanted that second question. But the user has been shown those files, or their number, so the consent now covers them. A file that turns up later still stops the download.

## Files that have arrived

The page takes the phase "signing the receipt" as the sign that all files are verified and named, and stores that. The first browser test showed the guess to be wrong:
in an outage the receive waited one step earlier, for a last look at the record, and still called that "syncing". The phase now begins as soon as the files have their names.

## Commas

`*.dpx, *.tmp` was one pattern that matched nothing. Splitting at commas would turn `Reel 1, old` into two patterns, and leave out `Reel 1` without a word. So the form refuses a comma outside brackets and braces.
Volunteers are split at commas, and a name that has one takes quotes.
