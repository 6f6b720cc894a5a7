# What a recipient has under way, and when it gives up

## The window

A test that a kill repeats at most 64 MiB failed one run in six, and five in six without `--limit`. The window was 40 MiB, tripled with no limit, plus two round trips at 10 Gbit/s.
Busy cores stretch a loopback round trip to 10 ms or more, which added 25 MB or more, whatever the link. On a path of 80 ms every user had 240 to 320 MiB open.

| Rule, with the measured rate | In the model |
|---|---|
| 40 MiB plus two round trips | Too few: stripes of 4 MiB pieces took 62.8 s where 58.4 are allowed, and six rebuilt lots 19.0 s of 18 |
| Stop opening pieces once enough bytes have arrived | Not built. Pieces that open together fill together, so it bounds nothing |
| Keep partial pieces on disk | Not built. It writes ciphertext twice, to save half a second |
| The larger of 58 pieces and six round trips | Chosen. At 200 MB/s and 10 to 50 ms, with a limit or none, a kill loses 40 to 59 MB |

A sum wastes its constant on far paths and its rate on near ones, and the larger of the two does not. The last rule failed the same two tests at first, for reasons that the old slack had hidden.
It counted bytes where holders need whole pieces, and the sums of rebuilds took their 32 MiB from the pulls.

## Empty holders are no loss

Repair had moved every lot. The new holders were paused and had dropped off the roster, and the first ones came back with empty disks. Everyone who could be asked said "I don't have it",
so the receive exited 4 and signed `failed`.

| Option | Verdict |
|---|---|
| Wait if a relay on the roster is silent | Needed, but the paused ones leave the roster |
| Never take "I don't have it" for a loss | A small network that has truly lost the data would never say so |
| Ask the record nodes whether any relay has left since the handoff and not returned | Chosen, on the word of f+1 |

A record node forgets its departures when it restarts, and then answers that it can't vouch for earlier times. On a network with churn someone is always away, so there a receive exits 4 only
when it has seen every copy to be bad. `status` gives the verdict on the rest.

"Keeps refusing for five minutes" also counted time in which the recipient slept. It now counts up to the last refusal.
