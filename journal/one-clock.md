# One clock for each copy

## The problem

When relays were slow, senders made them slower. On the workload `jam` a send dropped relays that had no fault 105 times, moved 71% beyond its package, and had a median stretch of 2.65.

The loop: a holder whose uplink is full passes rows on slowly. That makes its *fellows* late, and each got a spare, which had to pull the whole lot from the same full uplink.
When two were stuck, the source was taken for a hoarder, and the sender put every row of the lot to each holder. "Late" was measured against two holders in three, so near the end a third were always late.

## The design

- **One clock.** A copy has the age of the oldest thing that it owes: an answer, a row, room for a piece or its signature.
- **Usual is what has ended.** The limit follows the ninth decile of the last 256 waits that ended. A holder that never pays adds nothing to it, so a few dead ones are found as quickly as before, and a jam raises it.
  Beyond one second that wait counts six times, since in a queue a few sound holders wait far longer than most. It adds one minute at most.
- **Feed before blaming.** A row that has not spread is put to one holder that lacks it. That relieves the source, costs only a link that is idle by then, and shows whether the holder can take anything.
  Only a holder that fails at that, or that outside a jam lacks what others got, gets a spare.

That replaced the sightings of rows, the counts of who waits for what, the mute copies and the hoarding relays.

## Each change

A copy of `jam` with 30 relays and 22 sends, which takes 30 s of a core. Drops are copies moved and puts called off, for each send.

| Seed 1 | Median | Worst | Drops |
|---|---|---|---|
| Before | 1.654 | 2.74 | 55.5 |
| The changes for [long sends](long-sends.md) alone | 1.591 | 2.95 | 59.3 |
| One clock | 1.158 | 1.31 | 5.1 |

| Seeds 1 and 2, not counting puts of pieces that the relay got elsewhere | Median | Drops | With all uplinks at a third for a minute |
|---|---|---|---|
| One clock, and placement that gives each lot a fast holder | 1.163 | 3.0 | 1.87 and 14.4 drops |
| No blame for a row that others got first, while there are queues | 1.158 | 1.6 | 1.72 and 4.0 |

On the whole of `jam` one clock alone was *slower* than before: 3.69, though with 34 drops and 32% beyond. There half of the lots lay only on slow relays, which was a true overload, and the old sender's
repeats had stood in for their uplinks. With placement mended too it gave 1.16. So neither change is enough by itself.

| Seed 2001, not tuned to | Median | Worst | Drops |
|---|---|---|---|
| `jam` | 1.186 | 1.74 | 1.2 |
| `jam-fast` | 1.344 | 2.65 | 2.9 |
| `jam-throttled` | 1.311 | 3.18 | 3.3 |

These are of before the changes under "Too patient". The goal of one drop is missed, and so is 1.1 for the fast timers over the true ones: it is 1.13.

## What the old impatience had hidden

`full-uplinks` fell from a least share of 0.64 to as little as 0.07. Each cause was a relay's own stall, which a quick spare used to cover:

- A relay shunned a holder for a minute if its hashes took over 10 s. Under overload it so shunned both holders of a lot.
- A relay's budget for repeats was spent during the overload. One flow at 16 kB/s then held a lot for 40 s, while another holder stood idle.

A budget of its own for feeding, of 4% and 2 MB, also cured that scenario, but small packages then put up to 24% again. It was removed.

## Wrong turns

| Tried | What happened |
|---|---|
| A row has spread if two holders have it | One that was fed counted, so among hoarders the third got spares for ever. Now a holder must have it from another |
| Feed a late holder that has a spare | It restarted the spare's clock, and the spare was never fed |
| What most holders will need, with no ceiling | Two of four that skipped the roll call raised it as fast as they waited, and the send never ended |
| Three seconds for any audit, for busy relays | A relay that trickles 1,000 bytes a second was often counted. The limit now follows the quickest third of the answers, with no floor |
| Feeding only within the budget | It was often spent, and `send-hidden-pairs` then stood still for 10 s, on 7 of 48 seeds. An idle link may now feed eight lots at a time beyond it |

## Too patient

[Since mended](standstills.md), as are several rules below.

Real runs of `small` then had a send that sat 73 s after its last byte, and a fault run one that stood still for 45 s at a time among two withholders.
In the model the guard below rose from 8 s to 19 and 45. There were three causes.

| Cause | Now |
|---|---|
| Any queue at all shielded a holder that lacked what others got, so a crawling one was fed and not replaced | Only queues that explain over 10 s do |
| A holder that was being fed could not be late until the scheduler said so, which it did not while the link's rate faded to the crawl | It can after 2 s |
| The long waits of a fault stayed among the last 256 for the rest of a small send | A wait counts for its own length, 30 s and a row's time on the sender's link |

I read the third from the log and did not reproduce it: `send-two-hoarders` takes 41 s with or without that change, in rounds of 10 s.

| Also tried | What happened |
|---|---|
| The seventh decile for the ninth | The small jam had 15 to 22 drops, and the guard was no better |
| A ceiling of 20 to 45 s, with no waits of late or fed holders counted | Senders in an overload fed far more: up to 37% beyond in `busy-relays`, and 60% with uplinks at a third |
| Waits that count for only 10 s more than their length | `busy-relays` and `send-low-limit` missed their goals |
| Feed a stuck holder all rows that the same others keep | 30 s for 41 among two hoarders, but 23% beyond in `busy-relays` |

This is a real trade-off: what spares a jam also delays a remedy, and the ceiling is still a minute. As it was left:

| | |
|---|---|
| The guard on `small`, seeds 1 to 4 | 11.9, 11.9, 10.5 and 9.2 s. **Three miss** the 10. The old sender had 8.7 on seed 1, and was not run on the others |
| `jam`, seed 2001: median, worst, drops | 1.162, 1.69, 1.8 |
| `jam-throttled` | 1.376, 3.15, 4.0 |

The scheduler's flows and the relays' choice of sources changed in the same hour, so the guard's rise from 8 s may not all be from these rules. With waits that count for only 10 s more than their length it was 9.8, 9.8, 11.2 and 7.6.
The worst sends' traces are unread.

## A silent stall of my own making

While mending [old evidence](old-evidence-and-grudges.md) I had a new connection mark its relay to be told again. The list of such relays was walked once and then emptied, so one that was added meanwhile
kept its mark, left the list, and was never told anything again. Real fault runs stalled on 2 of 18 seeds, and no seeded run did: it needs a relay that is dialled anew just as it loses its last lot.
`random-harsh`, with up to twenty overlapping faults and a sender that is killed, showed it on 3 of 3,000 seeds, and on none of 10,000 afterwards.

## Rules taken out

Each was switched off alone, on `small`. The guard is the worst send's seconds over 1.02 times its need, for seeds 1 and 2, and must stay under 10.

| Without | Guard | |
|---|---|---|
| Nothing | 8.9, 7.8 | |
| The rank and picks for holders with thin links | 7.2, 6.8 | deleted |
| More headroom while builders decline | 8.9, 7.8 | deleted: it no longer fired |
| Keeping pieces from a relay that is behind elsewhere | 6.6, 8.0 | kept: a healthy send then stored 1.4% too much |
| The grades of doubt | 8.0, 9.5 | kept, for the same reason |
| Dialling likely holders during admission | 7.9, 12.2 | kept |

The package is 144 lines longer than before, since turns on few connections came in. I did not try the scheduler's small rules, and kept the check on slow audits, which the trickling liar needs.
