# A rerun forgot a revocation after a cancelled send, a failed one, or a contact's new id
- Rows: new
- Scripts: revoked-duplicate-overrules-a-revocation, duplicate-in-overtime-regrants, cancelled-duplicate-still-displaces, older-again-overrules-a-signers-revocation, ended-duplicate-of-a-group-regrants, again-for-one-file-overrules-for-all, ended-duplicates-regrant, cancelled-larger-send-regrants, overruled-revocation-returns, cancelled-duplicate-regrants, failed-send-forgets-earlier-revocations, new-id-of-a-contact-regrants, changed-source-drops-the-added-unsaid
- Tests: TestARerunRemembersWhoWasRevokedOrAdded
- State: mended
- Cost: each new send reads the home's journals, and after an ended one, another size or to a group up to 64 records of each; a journal gains fields, which earlier programs skip

A model that tested the commands found these with no fault. In the first three, the same command gave a revoked recipient the same files, and exited 0.

| After | Cause | Fix |
|---|---|---|
| a duplicate that the user cancelled | the newest delivery decided, as if the user had overruled the revocation with it | one that is cancelled, or to other people and never handed off, overrules only the revocations that are older than the last `--again`. It no longer displaces its forerunner in `former` |
| a send that failed for a changed source, or was cancelled as it ran | its journal was deleted, and `former` with it | the journal stays while it has forerunners |
| a contact got a new id | a journal is named for ids, and others were searched only for groups and lists | it keeps a hash of the command's names, and those with the same hash are searched |
| `add`, and then such a failed send | the journal was deleted, so the rerun did not name whom it left out | it stays for that too |

The first try let a cancelled delivery overrule nothing. An existing test showed that to be wrong for one that was made with `--again`.

The second let it overrule whatever was older than its offer. The next model showed that a larger package needs no `--again` and so decides nothing, that one late revocation brought back the overruled ones, and that two cancelled duplicates or an expired one still hid a revocation.
A journal now carries the time of its last `--again`, each recipient is judged alone, and `former` keeps the deliveries that were displaced.
A duplicate that is only stopped is resumed for whom it names (`WAY=stopped`): it is live, and the user can revoke in it.

**The cause under those.** The next model found four more ways, two of them made by that fix. Three checks each had a rule of their own, and two of the rules were written into the journal before the facts were known:
which delivery displaces which, though it may be cancelled later, and the last `--again`, whatever it was for. Both notes are deleted. One function (`sender/regrant.go`) now judges all earlier deliveries that the scan repeats, by their records as they are.
A revocation is overruled by a later one of those that stands, or that was made with `--again` after it. For that the record tells when a signer was revoked, where the offer's time had stood in.
A model that tried this found that a standing delivery overruled also for those whom it had revoked itself, which was new, and that one which only a download kept past its expiry counted as standing.
Its script for the second left `--expires` out of the last send, which lifts the duplicate's expiry and makes no new delivery. The script here repeats the same command. Whoever is not revoked in a duplicate that goes on still gets that one.

**Not taken.** Searching the other journals for every command with several people would refuse `--to carol,dave`, which says what the user means.
The page and earlier releases keep no names, so the third fix does not reach their sends.
