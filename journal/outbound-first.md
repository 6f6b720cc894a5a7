# Copies come from outbound-only holders first

## The problem

Users reach an outbound-only relay only through a middle relay, so they avoid it, and it sits idle. In the model's `long-short`, such relays
stored a third of the bytes and sent 1% of what relays gave each other. Meanwhile the reachable relays were too busy to feed the builders, and senders put half of the parity themselves.
A reachable relay can have an outbound-only one call back, at no cost to anyone else.

## Options

| Option | Verdict |
|---|---|
| Leave it to the scheduler, with a lower cost for such a source | In a handoff the reachable holder has each row first, so it is asked before the other has anything to offer. Something must wait |
| Wait while the outbound-only holder is within three rows of the first (an earlier trial) | It says nothing of how fast that holder passes rows on, and at 12 Mbit/s three rows are two minutes |
| Hide a row until it is so many seconds old | It needs a time for each row, and in a repair all rows are old |
| **Count rows in rounds of two seconds** | Chosen: one rule for handoffs and repairs |

At each round a fill notes how many rows it should gain by the next. In a handoff that is all that reachable holders have and it lacks. In a repair it is a quarter of what
the best of them declares, since a busy relay gives repair no more, and at least twice the slowest rate that keepers wait for. If it falls short, four times as many rows are opened to the reachable holders.
Nothing is remembered beyond a round. The last two rows of a lot, a spare's copy of a signed lot and an endangered lot never wait.

A first draft hid rows again once the outbound-only holder had caught up. But the scheduler drops a piece whose source no longer offers it, so rows are only ever opened.
A repair that waits has nothing to pull, which looked like starvation and would have begun a rebuild of the stripe; that wait now counts as supply.

## What it gains by itself

One run each of `batonlab seeded`, without and with the rule. Seed 1 ran on an earlier engine than the others, and all before senders' builders preferred such holders too. Nothing was tuned to these seeds.

| Workload, seed | Reachable relays gave each other, GB | Outbound-only ones, GB | Parity built | Senders of five minutes: median, worst stretch |
|---|---|---|---|---|
| `long-short`, 1 | 26.0, 21.5 | 0.3, 6.8 | 52%, 71% | 1.065, 1.101; 1.039, 1.064 |
| `long-short`, 12 | 25.1, 20.7 | 0.3, 6.8 | 42%, 64% | 1.074, 1.085; 1.048, 1.056 |
| `small-homes`, 11 | 28.6, 22.9 | 1.8, 7.1 | | 1.039, 1.050; 1.037, 1.057 |

Recipients were unchanged. Those workloads repair little, and mostly small lots, which never wait. A lot of 64 MiB, with a reachable holder of 100 Mbit/s that alone takes 6 s (`TestARepairTakesFromAnOutboundOnlyHolderUntilItIsLate`):

| The outbound-only holder | Seconds | Its share |
|---|---|---|
| 50 Mbit/s | 11 | 97% |
| 2 Mbit/s | 15 | 6% |
| frozen | 12 | none |
| 2 Mbit/s, and the lot is endangered | 6 | 2% |

So a repair on an idle network takes up to 2.6 times as long: 40 s more for a full lot, after a grace of two minutes. The simulator of weeks does not know this rule, and a week's repair was not measured with it.
Outbound-only uplinks are still far from as busy as reachable ones, because recipients, who take over half of all bytes, don't use them.
