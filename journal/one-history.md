# One history

## The problem

A model played a studio's coordinator for a week at commit b613c1b. A security reviewer got no history, nothing said that a house was late, and each delivery needed its own `status --wait`.
Each hook had a folder with a file for each waiting event, beside a ledger with a file for each id. An event was deleted once it was taken, so nothing could be listed later.
A post took one synced file for each hook and one for the ledger, and a kill between them needed its own repair.

## The log

| Option | Verdict |
|---|---|
| A bbolt file | One process would lock it, and any number of commands may run in a home |
| A log for each watch | A start reads less, but taking over another folder's events would need file times to order them |
| One stream that every hook reads | `received` is true of one folder, and ids such as `.again1` count what one hook was told. Ids would change |
| **One file of JSON lines, with a stream for each watch or wait** | Chosen. A post is one append, and the file's order is the events' age |

A reader passes over other streams by the start of each line, without decoding it. The log is never shortened, and every start reads it through. With 100,000 copies of one event in another stream (177 MB, cached), `watch --sent --once` took 0.13 s instead of 0.02 s, and `baton log` 1.6 s (three runs each, two cores of a busy machine).

A cursor is one number and the few earlier ones that are still open. A bare number would be simpler, but one failed ingest would then stop all later ones, which the manual promises not to happen.
So the rule that an undone event is followed again by its undoing stays too. The hope that a log would halve the package was wrong: with the migration, it is larger than before.

Cursors count a stream's entries, not bytes, since an event needs its number while a full disk refuses it. The log is written before any cursor. A damaged cursor starts again from the beginning, since a repeat is allowed and a loss is not.

The migration appends the old ledger and queues, and then renames their folder away. If it is killed in between, the next start adds only what is missing. Events that a hook had already taken have only their id, so `baton log` can't list them.
The stored home of b613c1b, with events that its hook had failed on, passes its test unchanged.

## What `baton log` can say

It reads the whole record, not the status, which forgets a revocation once its recipient is added again. "By" is each statement's signer and not the delivery's sender, so it stays true if others may sign edits.

A cancel and most amendments have no time, and released programs refuse unknown fields in them. So the home that signs one notes its time, by the statement's hash. Other homes say "or later" rather than guess.

Sorting by time alone failed twice in the first trials, on one machine. A key was collected "before" the handoff, and "before" its recipient was added. A link was also used "after" its key was collected, since the nodes stamp a claim only with the receipt.
Now a line is never sorted before what it rests on, and a link's use has the time of its owner's key collection.

## `watch --sent` and `overdue`

A version in commit b567e40 was not ported, since it was built on the old queues. This one shares the look for verdicts and the rules for events with `status --wait`, so both give the same kinds and ids.
A home has one stream for it, whatever the hooks are, so that mending a mistyped address strands no event. A watch without hooks has another, or a look by hand would use up the next mail.

`overdue` is one event for a delivery, since forty late houses should not make forty mails. Counting only from the handoff would make a house late the moment that it is added, so each counts from its own naming.
Three days are what 6 TB need at 200 Mbit/s.

## Mail and signatures

Mail is built in, on go-mail, since a sample script would need a mail program that Windows and small containers lack. The library heeds a context only while it dials, so baton closes the connection itself.
A 5xx answer does not drop the mail as a webhook's 400 does: it usually means a wrong password or address, which a person mends. The tests use the go-smtp server on loopback, with STARTTLS, implicit TLS and a password. No mail provider was tried.

Webhooks use the Standard Webhooks library. Its signed text joins the id, the time and the body with dots, so the header has hyphens for the id's dots. `Idempotency-Key` keeps the id as it was.
