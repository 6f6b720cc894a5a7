# Old notes on transfers that break no promise
- Rows: K11
- Scripts: none
- Tests: none
- State: partly: judged by reading only; whether the total jam ends, and why two processes died, is not known
- Cost: none

A model judged these by reading, against [the promises](../../docs/promises.md). None was run again, and nothing here was changed but where a link says so.

| Note | Why it needs no fix |
|---|---|
| [A total jam](../overload.md) of 60 relays of 1 to 10 Mbit/s | The cores were 95% busy and the timers ten times too fast. Overload may delay handoffs, and no delivery was seen dropped. [Budgets for audits](../jam.md) came after it. Whether that run now ends is not known |
| [In a jam a sender puts rows again](../overload.md), or after a pause of near relays | Speed: the bound of 1.12 is a goal of performance. What a kill loses is [bounded and documented](kill-repeats-over-64-mib.md) |
| [A revoked signer can't `check`](../who-has-what.md) | The price of "a revoked recipient gets no key". The guide and the changelog say so, and `add` undoes it |
| [A liar and a lagging node bar a rightful key](../barred-keys.md) until the next merge | It costs time. A download takes a relay's refusal for no proof, and asks again |
| [A relay over three quarters of its monthly limit](../fresh-look-volunteers.md) drains each day | It keeps its lots and its limit, and so costs only capacity. Counting the operator's calls errs on the safe side. The backup's traffic was D8 |
| [Named volunteers are full of surplus](../surplus.md) | A new handoff waits for room and says so, which the fifth promise allows. The surplus goes with its deliveries |
| [A hung share keeps the process and its lock](../reruns-and-edits.md) | No program can end a call that the kernel holds. The command reports its end, and the lock rightly stays while a write may still land |
| [A rerun keeps the first title, times and modes](../reruns-and-edits.md) | It says so, as the guide does. A revoked house gets a new delivery only if the command names it and [some file is new or of another size](upgrade-skips-more.md) |
| [An empty mount point is sent](../fresh-look-files.md) | With no earlier transfer and no `fstab`, nothing tells it from an empty folder, which is a valid package. The send says that it holds no data |
| [A restored key can't `check`](../studio-workflow.md); "Saved" goes by names and sizes | The guide says both, and backups carry the file lists |
| [A lot without its header and one row](../storage-errors.md) serves nothing | It counts as no copy, so it is one of the k-1 holders that may be lost |
| Deaths by a signal and timeouts, [seen once each](../fault-testing.md) | No cause is known. The second death and the timeouts came on machines that were starved. Nothing can show them, so they are neither mended nor open |

One fix of [the work that failed CI](../refused-work.md) is left out: it let a large reply excuse no stall before it. The time that is excused is at most that of the reply's bytes, which the promise on queries allows, and the fix would turn late answers into errors.

A model that tested the commands saw, under load, four receives that began seconds before the end of `--keep` lose the data before their first progress. That is [mended](no-overtime-before-the-first-byte.md).
The data had stayed for its whole term, and a download holds off the release only from its first progress on record.

A model looked for the two deaths again. The lab's children get SIGKILL when the thread that started them ends, but Go ends only a thread that stays locked, and the lab of the first death locked none. `scripts/hundred-relays` keeps every node's stacks and fails if one ends by itself, which none did in its one full run. The jam was not run again. Both are in the README's known issues, with no test, since nothing repeats them.
