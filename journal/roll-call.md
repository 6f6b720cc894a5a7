# The upload's loop and the roll call

## The problem

The first promise must hold at the instant at which the sender is told to go, although holders die,
freeze, lag and lie all through the upload. The sender also gets killed, sleeps, and loses its own link.

## One rule for sending, resuming and mending

I began to design three paths: a first pass over the source, a resume that skips what relays have, and a
repair queue for lost pieces. They are one rule: **encode and send the first row that no live holder
has**. Holders' have-lists are the only truth about progress, so the journal needs no record of what was
sent. It keeps only piece hashes, written before a piece leaves, and which relays to ask.

All state belongs to one goroutine, and calls hand back closures. The alternative was a goroutine for
each piece waiting on a condition. With 280 pieces waiting and thousands finishing each second, that
is a million wake-ups a second; I did not build it.

## Telling a dead relay from a dead link

A timeout blames the wrong party when the laptop slept: every call fails at once. So a relay is given up
only when it fails a second time, and some other peer has answered since the first. Giving up is cheap
to undo, since a relay that answers again is asked what it has and counted again.

## Slow holders get a spare, not a replacement

Replacing a slow holder throws away its work, and is wrong when it is the only one that is honest. A
spare beside it costs relay traffic but none of the sender's, and whichever signs first stays.

**A wrong guess.** I took a lot in which nobody gained a row for 10 s as a sign that its holder passes
nothing on, and served the others directly. The first 4 GiB run on a busy disk sent 1.38 times the
package and stored 4.76 times. Holders fill their oldest lots first, so when the sender is quicker than
their disks, later lots stand still for long with nothing wrong. That is my reading of the code; the
run kept no log. A lot now counts as stalled only if a holder that lacks rows has nothing else to do,
and at most 8 lots are served directly at once. The next three runs, on a quiet machine, sent 1.096
times and stored 3.30 times.

## What the design did not say

- **A slow quorum makes the roll call stale.** If record nodes are down for an hour between the roll call
  and the certificate, the receipts prove nothing about now. The sender calls the roll again if the
  certificate took over 10 s. It signs no second certificate for that.
- **No relay may sign before the offer is on record.** Votes for an offer lapse if the sender dies before
  it writes them back, and nothing would then release the lots. So lot roots wait for that write.
- **The package key is derived, not stored.** It comes from the sender's seed and the offer's salt, so
  `add` works from a restored key alone and the journal holds no secret. The price is that the seed opens
  every package that it ever sent, if a relay kept one. A key wrapped for the sender would do the same.
- **A source error does not cancel.** An unplugged disk looks like a changed source, and cancelling would
  throw away hours of upload. Only a hash or a listing that really differs ends the delivery.

## Two livelocks with spares

Both left a row on one holder that passed nothing on, while the sender swapped idle spares for ever and
never served the lot itself. The fault runs found the first: dropping a spare reset the lot's stall timer. I
deleted that line and believed it fixed, since 74 further runs were clean. The run on 1,000 machines found
the second, in 74 of 300 sends: a spare was dropped after 10 s, and a stall needed 10 s and four round trips.
On loopback those are the same, so no local run could show it. Now a spare is dropped only after the stall
was handled, and a test holds that. Two timers that guard one condition should not have been independent.
