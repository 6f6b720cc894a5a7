# What real processes pay

## The problem

On 100 machines every class missed its goal, and every real median was 0.01 to 0.04 over the seeded host's. I guessed at one fixed share
of the bytes that the model lacked. [The senders' seconds](engine-tail.md) has what came before.

## Method

A private build counted each user's bytes by frame and by call, and the rig counted its packets: bare acks, repeats and headers. The same seed then
ran on the seeded host. Real runs had the 60 relays of `small` and up to eleven deliveries, on seven cores of a busy machine.
Modelled figures are means over 7 to 14 seeds under 1,000, and differences under 0.01 are noise. *Fast* is the crowd, all the faults, and
four sends of 20 s at 50 to 200 Mbit/s.

## The model's bytes were right, but for the record

| kB, for 20 s at 2 Mbit/s (4.9 MB) | Sender, real | Model | Recipient, real | Model |
|---|---|---|---|---|
| Calls to record nodes and keepers | 265 | 264 | **152** | 60 |
| Roots; reservations and grants | 152; 132 | 152; 123 | | |
| Handshakes, TLS and the heads of frames | 117 | 128 | 71 | 62 |
| TCP beyond full packets | 130 | 155 | 36 | 14 |

A real recipient read its whole record from five nodes at each look for a revocation, 35 kB a time, and waited for one more look at its end.
It also got the roster's changes, which the model now counts. Senders' bytes had no surprise, so the fixed share was a wrong guess.

## Starved cores, not jitter

Real senders left their links idle for 2 to 7 s where the model had none. Their round trips had risen from 10 to 50 ms, so every pong looked
queued, and the places fell to their floor. I took that for a flaw that Wi-Fi would bring out too, and had places grow while the rate was under nine
tenths of its recent best. With packets held for 25 ms on average, four real runs in turn gave medians of 1.82 before and 1.24 after.

That was the machine's other load, which happened to fall between the runs. Run again, both gave 1.2, as did the model with the same pauses. Side by side
on the same starved cores they gave 2.4 and 2.7, and with pauses of 60 ms 1.49 and 1.53. Neither the rule nor the model's pauses were kept.
**In these small runs a real sender's stretch was near the model's while the cores had room, and far from it once they had none.** Compare real builds side by side, never in turn.

## Recipients

| Mean stretch at 2 Mbit/s, modelled | 20 s | 60 s | 5 minutes |
|---|---|---|---|
| Before | 1.085 | 1.032 | 1.020 |
| No rule that races any want after 4 s | 1.078 | 1.028 | 1.015 |
| Also spans of up to 128 KiB while the end is far | 1.079 | 1.026 | 1.013 |
| Also no race on a guess while the link is full (**kept**) | 1.061 | 1.021 | 1.009 |

On a full link a range is slow because it shares the link, and its race only took more of that. Long spans on all links cost 1% of a lossy 200 Mbit/s,
so they are for links under 10 Mbit/s. The same mistake made the worst long receive, 1.22: with a full link and a few free places, data and parity lots
were "late" in turn, and half of the link went on rebuilds that were thrown away. That receive now takes 1.07.

A look names the entries that the recipient has, and costs about 2 kB. The last comes two seconds before the end.

## Slow senders

| kB at 2 Mbit/s, for 20 s | Before | Now | How |
|---|---|---|---|
| Roots | 152 | 28 | The first lot's holders get them, and holders pass them on. One that lacks them at its last row gets them from the sender, so nothing waits for a fellow. |
| Calls | 265 | 160 | The nearest record node gathers the certificate's votes. The sender checks them, and asks each node itself if that one fails or is slow. |
| Padding | 76 to 146 | 58 | A package of one stripe may have as few as 55 data lots, which is also safer. For 2 GB the sender then put 1.8% more parity itself, so larger ones keep 64. |

Roots through fellows had lost once, when a fellow had to sign first. These are still sent to each holder or keeper:

| Not built | Would save | Why not |
|---|---|---|
| Fewer holders | 5 kB each | [They set a small package's safety.](handoff-spread.md) |
| Votes in the grant without their bodies | 20 kB | Each still needs its card and signature. |
| The grant from a fellow | 100 kB | A stranger's order would make a relay dial. |
| One keeper passes on the roll call | 45 kB | A lying one could put off repair. |

## Fast senders

Of 210 copies the last decides. In the traces it is a pull over 250 ms from a thin holder, whose burst overran its own queue, and which then waits out TCP's timeouts.

| Fast, at 200 Mbit/s (28 sends) | Mean | p90 | Cost |
|---|---|---|---|
| As it is | 1.235 | 1.32 | |
| The idle link puts the last rows to holders that lack them (99d9023) | 1.246 | 1.32 | 1% more bytes. Cold far flows take as long as the pull. |
| A third of the lots end last, with a fourth holder (3d46889) | 1.247 | 1.32 | 4% more stored |
| Relays never serve beyond their declared rate | 1.247 against 1.236 | 1.35 against 1.29 | |
| Spares after twice the time | 1.257 against 1.255 | 1.36 against 1.32 | |

None was kept. The worst sends had other causes, each of a standstill or more:

| Cause | Change | Worst, before and after |
|---|---|---|
| A row that two hidden holders had counted as passed on | It is put again once three holders have waited long. With no such wait, a laggard and two new spares outvoted sound holders. | `send-hidden-pairs`: 23 and 16 s |
| Two relays that acknowledge pieces and keep none outvoted the others | One that has taken a piece and never shown a row is no witness. With "never shown a row" alone, no send among hoarders ended. | `send-two-gulpers`: 71 and 21 s |
| A raced builder was dismissed while holders were pulling from it | It has the same time as any | |
| Under loss the last 2 MB took 3 s, on a few flows to each peer | More flows once the link has room | 88.7 and 89.8% of the link, on average |

A pause of 3 s in several near relays still has a fast sender put up to half of its package again. Waiting instead would cost every send that meets a relay which is frozen for good.

## What is left

Mean seconds in the model. The goals allow 5 s at 20 s, 9 s at 60 s, and 9 s at five minutes. On a slow link handshakes and reservations fill the start, which is so counted twice, and "idle" takes that back.

| Sender | Start | Idle | Padding, own parity, put again | Frames, handshakes and calls | TCP | Spread and certificate | Sum |
|---|---|---|---|---|---|---|---|
| 200 Mbit/s, 20 s, fast | 0.5 | 1.0 | 1.6 | 0.1 | 0.1 | 1.4 | 4.7 |
| 2 Mbit/s, 20 s | 1.3 | -1.7 | 0.8 | 2.2 | 0.7 | 1.2 | 4.5 |
| 2 Mbit/s, 5 minutes, before votes were gathered | 1.5 | -1.2 | 1.4 | 4.1 | 2.8 | 2.1 | 10.7 |

So short sends meet their goal on average, and have no room for a tail. At 200 Mbit/s 1.3 s is the sender's own parity, which these relays are too thin to build.

## On real processes

No machines could be had, so commit 2956e65 played all of `small` once on 24 cores of one, with seed 1001. [Performance](../docs/performance.md) has the table.
For the first five minutes the cores were 50 to 81% busy, over the 70% that a fair run allows. **Every goal for stretch is still missed, and this run shows no gain for senders' tails.**

| Median, worst | Ten machines, 9831f8a | One machine, 2956e65 | Predicted |
|---|---|---|---|
| Senders, 20 s | 1.29, 1.82 | 1.26, 2.07 | 1.24, 1.32 |
| Senders, 60 s or more | 1.11, 1.20 | 1.12, 1.34 | 1.07, 1.11 |
| Senders, 5 minutes | 1.05, 1.07 | 1.04, 1.05 | 1.04, 1.05 |
| Recipients, 20 s | 1.06, 1.20 | 1.07, 1.18 | 1.05, 1.21 |
| Recipients, 60 s or more | 1.03, 1.07 | 1.02, 1.05 | 1.01, 1.07 |
| Recipients' extra bytes from 60 s | 1.4%, 3.7% | 0.8%, 1.6% | |

The model is within 0.05 for recipients and for sends of five minutes, and not for the others. The five worst sends all ran while the cores were busiest, which is also
when the relays are. I have not read their logs, so busy cores are the likely cause and not a proven one.

Commit 0527c83 then played the same seed on all 32 cores, which were at most 67% busy. Recipients met their three goals (worst 1.13, 1.03 and 1.015), and senders had 1.88, 1.18 and 1.09.
So busy cores don't explain the worst short send. It is delivery 21, at 200 Mbit/s from second 120, and the next worst had 1.39. Its log is the next to read.
On seeds 1001 to 1006 the model's p99 is 1.40, 1.16 and 1.05 for senders, and 1.13, 1.03 and 1.01 for recipients.

The rig now also reports a cut without the recipients who had too few lots in reach. Ten receives of a minute at 2 to 10 Mbit/s, with a third of the relays
cut off in their middle, had a worst of 1.07 and none such. All of `small-cut` has not run again.
