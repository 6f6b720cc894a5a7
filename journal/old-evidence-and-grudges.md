# Old evidence and lasting grudges

Two faults of the sender had one shape: something that was true once was taken to be true now.

## Evidence that was read late

A send was paused while receipts lay in its sockets, and two of three holders died meanwhile. It dated the receipts from when it read them, and said "safe".
The seeded runs could not see this, because their checker made the same mistake: it too dated a receipt from its arrival. Now a modelled receipt carries the time of its signing, which no machine can read.

| Option | Why or why not |
|---|---|
| Date an answer from its question | Chosen. It needs no clock of the relay's. A roll that waited over 10 s for a lot to fill costs one more round trip |
| Have the relay sign a time | A stranger's clock would decide the first promise |
| Notice the pause, and drop what was read after it | A pause can be of any length, and a slow path does the same harm with no pause |
| A new nonce for each question | The certificate names one nonce |

With one nonce, two questions on one connection can't be told apart. So a roll is never asked again on a connection that still owes its answer.

The roster had the same fault: one that was asked for before an outage, and read after it, "proved" that the sender's link worked. It is now dated from its request too.
The other uses of a late event's time, in the scheduler and in a relay, only start or put off a timeout, and so cost time at worst.

Go's steady clock stands still while Linux or macOS sleeps. One comparison in the sender looked at the date as well, and no other did.
Now the host gives every machine a time that counts sleep, as the amount by which the date has run ahead of the steady clock. A date that is set ahead so looks like a sleep, and one that is set back changes nothing.
`CLOCK_BOOTTIME` would be exact, but only on Linux.

## Grudges

A lot whose holder was draining came to want four holders, and still did when that holder had gone. On four relays the send then waited for ever, and a rerun ended at once.

The rule of the seeded runs is now that comparison itself: a transfer that stands still for 90 s after the last fault is run again, and must not then succeed.
The old fault runs never broke it, since they have six relays or more, and another can always step in. `random-passing` has three to five, and faults that all pass.
The old sender broke a promise or this rule on 50 of 400 seeds. The causes:

| Cause | Now |
|---|---|
| `wanted` only ever rose | It is worked out from the copies of the moment, at each review and each new roster |
| A relay that said it was draining was barred for good | It rests, and the roster says when it is back |
| So was one that failed an audit | It gets another chance when no other relay can take a lot, after 30 s for each lie, with eight audits in place of two. A rerun gave it two, at once |
| A holder that had missed its roots or a roll was never told again | A stuck holder gets a new connection, on which all is said again, after 10, 20, 40 s and so on |
| A holder that once acknowledged pieces and kept none was never given more | That is forgotten with the new connection |
| A pause of 20 s made "usual" so slow that nobody counted as stuck for minutes | What is usual adds 30 s at most |

A first try at the new connection counted its tries at each review until the dial began, so its wait doubled eight times in half a second. Two of 300 seeds showed it.
