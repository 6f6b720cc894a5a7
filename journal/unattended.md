# A watch that accounts for every delivery

## The problem

An ingest machine is trusted because nobody looks at it. At commit 2609d00 it missed deliveries in silence: one that expired while it was down, one that the same key
had received on a laptop, every one behind a hook that hung, and one on which a Go hook returned an error. Two homes could also watch one folder, and both ran their hooks.

The rule now: each delivery ends in files and a hook that succeeded, or in an event that says why not.

## What a watch owes

Telling of every ended delivery would flood the first start in an old home, and fetch again all that was received by hand. A start time can't draw the line, since a cancel
has no trusted date. So the first complete look stores the ids that were already closed, and the watch answers for all others. An upgraded watch draws that line at its first new run.

`--once` first exited 3 for any delivery that ended. An existing test expected 0 after a cancel, and it is right: what the sender took back is not missed. An expiry is.

## A hook that hangs

| Option | Why not |
|---|---|
| Kill it after a limit | Copying 6 TB at 1 Gbit/s takes 13 hours. Any limit that helps kills real work, again at every repeat |
| A flag for the limit | The default would still be wrong |
| Run hooks side by side | Scripts were promised their events in order |
| **Tell after a minute, and let later events pass after an hour** | Chosen. Nothing is killed for a week, and calls overlap only in that case |

The minute counts only if other events wait, so a lone long copy is no alarm. A hook that answers "try later" is not passed, which keeps the order through an outage of a webhook.
The hook in trouble can't be told of it, so the event goes to the others and to standard output. `status --wait` only warns: its exit code says it, and its hooks expect only the delivery's events.

## The lock on the folder

A lock file is the only thing that reaches another machine, but other programs take whatever appears in an ingest folder. So on local Linux file systems the lock is on the folder itself,
and elsewhere on a hidden file. It is taken anew if the folder is replaced. The price is that a running watch keeps its drive busy. The hidden file was not tried on a real share.
