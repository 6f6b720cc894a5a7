# The upload machine

## The problem

The old sender guessed at its holders from polls, with nine flags on a relay, five levels of health on a
copy and two clocks ([lagging-holders](lagging-holders.md)). None of it ran in a simulator. Its p99 stretch was
1.73, and a few slow holders near the end cost 14 to 29 s.

## The design

- **One rule for rows**, as before: what no holder can pass on is encoded and put. First sending, resuming and mending are that rule.
- **One debt for each copy.** Haves are pushed, so the sender knows what a holder owes and since when. It predicts the
  rest from how the debt has been paid, or from the age of its oldest row. The scheduler's rule compares that with a fresh holder.
- **One nonce for a run.** It goes out a third of a receipt's life before the end. Holders that are done answer at once, and
  the others when they sign. A receipt that grows old is asked for again alone, without spots. A new nonce
  would have made all answer again because of one.
- **Everything around the upload is a job**: admission, the certificate, the keepers. So the seeded host sees the whole wait.

## How it was measured

Most figures are from a cut of the `small` workload: its 60 unequal relays and its faults, nine senders at 5 to 100 Mbit/s,
six needing 20 s and three 61 s, and no recipients. It runs 12 to 36 seeds in half a minute. The scheduler changed
underneath, so only rows of one table compare. With 90 to 180 sends, p99 is nearly the worst one: trust p50 and p90.

## Rules for the tail

30 seeds, one rule at a time. Each cell is p50, p90, p99.

| Rule | 20 s | 61 s | Copies stored | |
|---|---|---|---|---|
| A spare after five round trips, twice the usual wait and the lot at half an uplink | 1.253, 1.326, 1.422 | 1.165, 1.197, 1.246 | 1.016 | |
| A fourth holder for every lot of the last stripe; the first three decide | 1.241, 1.295, 1.367 | 1.160, 1.199, 1.218 | 1.228 | no |
| A spare after half as long | 1.245, 1.308, 1.383 | 1.162, 1.197, 1.217 | 1.017 | **kept**, with three round trips |
| Pieces enter only at the lot's fastest declared uplink | 1.251, 1.335, 1.425 | 1.165, 1.196, 1.250 | 1.015 | no |
| They never enter at its slowest | 1.253, 1.330, 1.432 | 1.161, 1.188, 1.232 | 1.016 | no: within the noise |

The fourth holder works, but all four finish within a round trip of each other, so the word to forget comes too late. Most
packages are one stripe, so that is a fifth more disk for life. Earlier spares get most of the gain for nothing.

Not tried: a fourth holder that gets no roots until it is needed, and a small last stripe. All pieces of a delivery have
one size, so I made them smaller instead:

| Rows of a small package | 20 s | 61 s |
|---|---|---|
| 5 (12 seeds) | 1.275, 1.350, 1.884 | 1.181, 1.212, 1.285 |
| 12 (12 seeds) | 1.264, 1.352, 1.464 | 1.162, 1.207, 1.223 |
| 12 (24 seeds) | 1.259, 1.346, 1.408 | 1.164, 1.202, 1.321 |
| 24 (24 seeds) | 1.257, 1.334, 1.442 | 1.168, 1.216, 1.253 |

Nine were chosen, the most that keep such a package in one stripe and so in the small pool. Taking 61 to 63 data lots
where that saves a hundredth cut the padding of 20 MB from 2.5% to 0.9%.

Putting a withheld row again at once, and not only when it would be late, gained nothing: p50 at 61 s went from 1.164 to 1.174.

## Who is to blame

A row that does not spread may be the fault of who has it or who lacks it. A spare helps in one case, and a second put in the other.
This took five tries, and the scenarios `send-*` keep each failure.

| Rule | What happened |
|---|---|
| Two late copies lack a row: its holders pass nothing on. An empty copy goes once enough spares are there. | Never ended among hoarders. The first late copy was dismissed before a second was late. |
| The second need only have waited half as long. | A spare that was filling well counted as the second. Two healthy holders were written off, and the sender fed a crawling relay: stretches of 7 to 11. |
| The second must have gained nothing, and a late copy stays until a spare has overtaken it. | 87 s for one hoarder, once the budget was spent. Stuck copies were replaced one by one, so two were never stuck together. |
| One stuck and one waiting is sure. Mere lateness discounts that row alone, and leaves the spare. | Kept. But a holder that got every row except three seemed well until the end, so the oldest owed row now counts too. |
| A relay that was surely at fault is known on all its lots, and is not named to the others. | Kept. Among two tricklers a send took 21 to 74 s, since honest holders stayed with their pulls from them; now 15 to 16 s. |

Lateness is relative, so where most relays wait on a liar nobody is late. The standstill of 10 s is what ends such a send.

## Other wrong guesses

- **"Most holders are down" does not tell a dead link.** They go down one by one, so the first half got spares, and a minute's
  outage left 1.13 times the copies. Now the sign is that nobody at all is heard: 1.006.
- **A spare is not quick in a jam.** Costing it at the declared uplinks, senders moved 11.0% beyond their packages among
  overloaded relays. At the pace that others get, 7.3%. Without a jam no figure changed.
- **A slow audit is no audit.** A relay that trickles at 1,000 bytes a second proves two chunks in 4 s, and was counted. It is now judged against
  the others' answers. Doubling its time unconditionally let it in at the fourth try; it doubles only while no other relay can step in.
- **Picking twice.** Relays dialled during admission were only preferred afterwards, so a few cold ones got lots, and 1 MB took 12.1
  round trips. Keeping the picks gives 10.1.
- **The roll call can outlast its receipts.** At 20 kB/s, handing it in takes over 10 s. Renewals then looked late, got spares, and the send never ended.
  No holder is asked while it is handed in, and more keepers are not called while the link may still be sending.
- **A roster is needed at the end too**, and a relay forgets the grant with its last lot. Each hung 1 or 2 of 10,000 random runs.
- **The first stretch of 3.5 was the model's.** Its BBR left slow start on pings.

## What is missed

On seeds 1001 to 1003 of `small`, senders that need a minute or more have a p50 of 1.18 and a p99 of 1.31; those that need 20 s, 1.30 and 2.21.
The median is the larger miss. Parity is 1.094, the ends cost about 2 s, and 3% more bytes go out.

20 MB on a slow link sends 9% beyond package and parity, not 5%. About 6 points are fixed, by a count of the frames: each of 105 holders gets a
handshake, the grant and the roots (5 kB), and the roll call of 37 kB goes out 13 times. Two cuts are not built: the receipts to three keepers
only (1 point), and roots passed on by holders (0.8). A smaller pool would do more, and is less safe ([handoff-spread](handoff-spread.md)).

With 2% loss a send gets 85% of the link, not 87%. More memory changed nothing: 1.180 at 240 MiB, 1.178 at 282.

Overload is far from its goal. In `small-overload` (seed 1001, stopped before 8 of 54 sends had ended) senders moved 21 to 38% beyond
their packages at the median, and 49% of what relays sent was useful. Where only the uplinks are short (`busy-relays`) it is 4%.
So the waste probably comes with full disks: lots are refused or evicted after pieces were put. I did not trace it.

## On real processes at the end

On 100 machines the senders' median came out worse than the old engines' (1.22 against 1.17 from 60 s), with a shorter tail. The bytes
beyond package and parity account for most of that: 4.3% against 1.6%. Two earlier builds gave 1.177 and 1.163 on `small`, on tuning seeds,
where the last gave 1.206 on a new one. So either the tuning fitted its seeds, or the last changes cost something; that was not separated.

One cause: where a piece took longer than `Standstill` to put, a healthy holder was taken for stuck. [The next page](engine-tail.md) has that and the others.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

A copy is reserved, filling, signed or attested. Its holder **owes** an answer to the reservation, the rows that
other holders have, its signature and its receipt. From how it has paid so far, the sender predicts when it
will be done. It is **late** if a new holder would be done sooner, and the send would otherwise wait for it.
What a new holder needs follows from what is usual just now, so a jam of all relays makes nobody late.

| A holder that | Then |
|---|---|
| would be late if the send ended now, or that no other holder reaches | gets no new lots or pieces |
| is late | gets a spare beside it, within a budget. Those that sign first stay, and the others forget the lot. |
| has a row that it passed to nobody, and for which two others wait in vain | gets no pieces for 30 s, and the sender puts that row again. After 2 s of waiting this may take up to a twentieth of the package. |
| gains nothing for 10 s, however usual that is | gets the same help beyond the budgets, 8 lots at a time. Others are told not to wait for a holder that keeps rows this long. If no holder of a lot passes rows on, the sender serves each. |
| takes far longer than others to prove its spots | does not count, and gets spares. While no other relay can take its place, it is given twice as long each time. |
| answers no ping | loses its lots to other relays, which copy them from the remaining holders. While the end is far, it gets 10 s to restart. |
| gives no credit | is overloaded, and gets no piece until it does |
| refuses a lot | gets none for 30 s, or 1 s if no other relay has room. From then on, pieces wait for the answer to a reservation. |
| signs for what it can't show | is not used again in this send |

Until a holder has failed in one of these ways, at most a hundredth of the package (later 0.75%) is put twice (of a small one, up to 1 MiB).

`--timeout` counts the time in which no byte is kept and no copy comes further. `--verbose` shows which relays
fall out, and why.
