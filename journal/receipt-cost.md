# What a receipt costs among a thousand

## The problem

A receipt cost a record node ten times as much among 1,000 recipients as among 100, so a delivery cost the square of its recipients, and the sender's `status` gave up while they signed.
Each write cloned five maps, sorted all entries, folded the record four times and hashed every slice, mostly under the commit lock. Each peer then fetched the whole record to get the one new entry.

The floor for a write is two checks of a signature, two signatures and a commit: about half a millisecond without the sync. That for a merge is three small calls and the entry.

## Options

| Option | Verdict |
|---|---|
| Cache the fold, and keep the maps | Still a clone and a sort for each write. Not built |
| A shortcut for "someone else is still pending" | It would repeat the release's rules in a second place. Not built |
| An XOR of hashes as the index digest | Constant time, but a signer can find statements that cancel, and two nodes would never see that they differ |
| **Share what does not change** | Built |

A set now has three tables of 256 leaves each, and a write copies one leaf. The **outline** has what the sender, the links and the release decide. Its fold is shared by all later sets until it changes. Recipients' own statements and stamps are the other two.
The state and the release need only five counts of lines, and those follow from the last count and the houses that have signed since. The whole record and the counts come from one function, so no rule is written twice.

Leaves have digests. A large live record is named among nodes by those, and a merge fetches only the leaves that differ. Small and ended records keep their old digests, or every restored node would differ from its peers about all of history.

## Figures

`go test ./internal/role/recordnode -run - -bench 'Receipt$' -benchtime 1x` gives medians of 40 receipts, with no sync.

| Among | Write | View | Merge | Bytes merged |
|---|---|---|---|---|
| 100, before | 8.9 ms | 0.56 ms | 28 ms | 319 kB |
| 1,000, before | 166 ms | 11 ms | 353 ms | 3,005 kB |
| 100, after | 0.66 ms | 0.07 ms | 2.6 ms | 6.6 kB |
| 1,000, after | 1.0 ms | 0.10 ms | 6.0 ms | 30 kB |

Those are single runs on a busy machine. With real processes, a recipient's whole receive cost a node 14.8 ms of CPU among 100 and 151 ms among 1,000 before, and 15.4 and 15.6 ms after.
Three other runs among 1,000 took 17, 22 and 34 ms. The last two had four runnable threads for each core and failed: in one that I examined, the driver ran out of open files and a `status` gave up.

Write and view gain from the shared tables, and the merge's bytes from the leaves' digests alone. They were built together, since the digests need the tables. A merge still grows with a 256th of the record.

Two more squares turned up, each measured alone, once, on a busy machine:

| Change | Before | After |
|---|---|---|
| Count a vote's budgets once, not for each proposal: a test that proposes 750 namings four times | about 50 CPU-seconds | 20 |
| Hash a team's slice once: the versions after a receipt in a team of 1,000 | 2.1 s | 8 ms |

Catching up with 300 small deliveries takes the same CPU as before (11.1 s for two runs of its test, either way).

## How I knew that nothing else changed

600 random stories of 50 steps were played on the old code and the new, printing every record, slice, digest and deadline. Of 150,417 lines 26 differed, all from one cause: a signer with two lines now holds off the expiry if either is receiving, and not only the first.
The search of merges also compares each node's stored rows with those that its record gives afresh.

## What still grows

A final claim changes the outline, so it costs a fold of all namings. A statement by a team's member rewrites a version for each of the team.
