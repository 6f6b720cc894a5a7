# What a recipient has under way, and when it gives up

## The window

A test that a kill repeats at most 64 MiB failed one run in six, and five in six without `--limit`. The window was 40 MiB, tripled with no limit, plus two round trips at 10 Gbit/s.
Busy cores stretch a loopback round trip to 10 ms or more, which added 25 MB or more, whatever the link. On a path of 80 ms every user had 240 to 320 MiB open.

| Rule, with the measured rate | In the model |
|---|---|
| 40 MiB plus two round trips | Too few: stripes of 4 MiB pieces took 62.8 s where 58.4 are allowed, and six rebuilt lots 19.0 s of 18 |
| Stop opening pieces once enough bytes have arrived | Not built. Pieces that open together fill together, so it bounds nothing |
| Keep partial pieces on disk | Not built. It writes ciphertext twice, to save half a second |
| The larger of 58 pieces and six round trips | At 200 MB/s and 10 to 50 ms, with a limit or none, a kill loses 40 to 59 MB. It passed every test and workload, and was merged. But holders of 3 to 20 Mbit/s behind 1 Gbit/s had a stretch of 3.03, not 1.11 |
| And at least a piece for each holder, up to 160; the floor later became 55 | Chosen: 1.11 again, in 159 MiB for 254 |

A sum wastes its constant on far paths and its rate on near ones, and the larger of the two does not. The rule of 58 pieces failed the same two tests at first, for reasons that the old slack had hidden.
It counted bytes where holders need whole pieces, and the sums of rebuilds took their 32 MiB from the pulls.

No workload had many slow holders behind a fast link; `BenchmarkHaul` now has. There the window was its own limit: few pieces, so a low rate, so few pieces. It also dialled 16,500 times, for flows that then got no buffer.
With many holders a kill now loses up to 160 pieces, in part. That is the true bound while partial pieces live in memory.

The averaged rate lags at the start, which cost 10 Gbit/s at 80 ms half a second (1.069 for 1.048). Following each quarter-second's rate mended that, and cost a steady 1 Gbit/s 4%:
after each burst the window shrank below what was open, and nothing could start. The latest rate now counts only while the bytes so far grow by half with each look (1.054, and 1.011).

## Empty holders are no loss

Repair had moved every lot. The new holders were paused and had dropped off the roster, and the first ones came back with empty disks. Everyone who could be asked said "I don't have it",
so the receive exited 4 and signed `failed`.

| Option | Verdict |
|---|---|
| Wait if a relay on the roster is silent | Needed, but the paused ones leave the roster |
| Never take "I don't have it" for a loss | A small network that has truly lost the data would never say so |
| Ask the record nodes whether any relay has left since the handoff and not returned | Chosen, on the word of f+1 |

At first a record node forgot its departures when it restarted, and vouched for no earlier time. One fault run in eight then had a ruined delivery whose receive waited for ever,
so they are now saved with the view. A node that has lost its disk still vouches for no earlier time: taking that from its peers would need the same f+1 that the recipient asks. On a network with churn someone is always away, so there a receive exits 4 only
when it has seen every copy to be bad. `status` gives the verdict on the rest.

"Keeps refusing for five minutes" also counted time in which the recipient slept. It now counts up to the last refusal.
