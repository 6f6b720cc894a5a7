# Reading only what is new of a record

## The problem

A sweep of every command at f6dab36 found its worst waits off the data path. With 1,000 recipients who had all signed, `add` took 4.8 s and moved 90 MB, and each `status` checked about 11,000 signatures again. With 1,000 past deliveries, `log --since 1s` moved 48 MB to print nothing.

The limit is small. An `add` changes one statement of about 7,000, and a repeated `status` changes none. So each needs only a quorum's signatures on a digest.

I first took the 90 MB for the command's own reads. Most of it was between the record nodes: before it stores an `add` or a `revoke`, each node reads the record from a quorum, and each got four or five whole copies of what it already had.

## Options

| Option | Cost of one read of 7,000 statements | Verdict |
|---|---|---|
| Name every statement that the reader has, as it did up to 4,096 | 0.9 MB, and each node encodes and hashes every entry (reasoned) | Stays for records of up to 256 statements |
| Compare the parts by which nodes merge | | They cover the whole set. A reader sees a brief view or a slice |
| Send the version of the list, and get all or nothing | Nothing if equal, and all of it after one edit | An `add` reads after its own edit |
| **Sums of 256 parts of the view, by the statements' hashes** | 10 kB of sums, and 11 kB for each part that differs | Built |

The sums have 8 bytes and include the reader's nonce. Without the nonce, a recipient could prepare two statements whose parts collide, and every honest view would then fail its signature until the home forgot the record.

A kept statement still counts only if a node shows it. Adding the kept ones to the union would be simpler, but a former deputy's slice and a proof may hold only what the views cover. The request's new field is optional, so a node of f6dab36 just sends everything.

## Each change's gain

These are single runs on a machine with a load of over 100, so trust the bytes and the CPU-seconds. The bytes are all of loopback, with five record nodes. Each row adds to the one before.

| 1,000 recipients, all signed | Repeated `status` | `add` | `revoke` |
|---|---|---|---|
| e5ca74cd | 1.5 CPU-s, 8.4 MB | 3.8 CPU-s, 100 MB | 3.0 CPU-s, 88 MB |
| Sums of parts, and the home keeps the record | 0.67, 0.1 MB | 1.8 | 1.3 |
| A read starts from the checked set if the first view holds all of it | 0.45, 0.09 MB | 0.95, 0.9 MB | 0.78 |

The empty places fell into the nodes' scrub after their start, which hid the command's bytes.

| 1,000 past deliveries | Before | After |
|---|---|---|
| A repeated `log --since 1s`: the home keeps each delivery's lines with its version | 5.9 CPU-s, 49 MB | 0.2, 0.04 MB |
| A small `send`: journals are sorted without decoding their offers | 1.2 CPU-s | 0.23 |

The log keeps its lines and not the records, which are twenty times as large. The lines depend on the contacts and on the home's own times of edits, so both are kept beside them and compared.

## Testing it

A model that wrote none of this compared a home's `status` and `log` with those of a copy that had no caches. It used real processes, a record with 50 receipts, and 129 deliveries.

They agreed on record nodes of f6dab36 and after their upgrade, after edits, for a deputy who is also a recipient and was removed and named again, beside a node with an old disk, beside each of the four lies of a record node, in a new epoch, after six commands at once, with a damaged record, and in a read-only or full home.

**Damaged histories gave wrong answers.** They were plain JSON. One changed digit misdated a line in the log, and one changed letter made it panic. The older file of statuses misled `sent` in the same way. Both now have a checksum.

Two things were seen and left:

- By the code, a deputy's version of a record returns to its old value if she is removed and named again. If the removal falls between a log's list and its read, her slice is kept under the whole record's version. Once she is named again, she is shown that slice until the record changes. The reverse order keeps a whole history that she was entitled to read. Neither was reproduced.
- A list reads each kept record by itself, and not in its batch. With five changed ones that took three round trips for one, probably to open further connections.

The same model was the second reader of two changed checks:

- **TestADeputyWhoIsRemovedDuringHerEditIsToldTheTruth** wanted a repeated removal to succeed while her refused edit still had its votes, which was wrong. Every assertion is kept, her answer is judged before the decision, and the removal must then end. Its case `cancel` passed 14 of 14 runs.
- **Rule VE12** wanted a team's line to have its members' highest version, where the manual gives that of the line's own id. Reading the member's line is the same for a person, and stricter for a member. No rule now reads the version on the team's own line.

## On a quiet machine

These are three runs of `IDLE=0 scripts/isolated scripts/sweep crowd history` at commit f1c26fa8. Each case had eight cores for its nodes and commands, and its files in memory. Storms ran on other cores, and the first run lost processor time to its host.
The bytes are all of loopback, so they include what the nodes say to each other meanwhile.

| Command | Seconds | MB | Goal |
|---|---|---|---|
| With 1,000 deliveries: a repeated `inbox` | 0.35, 0.39, 0.23 | 3.7, 6.5, 3.0 | 0.3 s, 3 MB |
| A repeated `sent` | 0.24, 0.22, 0.21 | 1.3, 2.2, 1.6 | the same |
| A repeated `log --since 1s` | 0.29, 0.35, 0.33 | 0.6, 0.8, 1.9 | the same |
| A small `send` | 0.38, 0.29, 0.31 | 4.4, 1.5, 2.7 | the same |
| The first `inbox` | 1.74, 1.76, 1.44 | 45, 51, 46 | the same |
| The first `sent` | 1.62, 1.33, 1.10 | 44, 48, 42 | the same |
| The first `log` | 2.32, 2.29, 1.86 | 53, 55, 53 | |
| With 1,000 recipients, all signed: `add` | 1.20, 1.33, 1.13 | 0.3, 0.4, 0.3 | 0.5 s, 5 MB |
| `revoke` | 1.11, 1.23, 0.93 | 0.4 each | the same |
| A repeated `status` | 1.32, 0.93, 0.87 | 19, 19, 13 | the same |
| The first `status` | 2.62, 2.11, 2.07 | 20, 21, 15 | |

Only the repeated `sent` meets its goal in every run. The three commands with 1,000 recipients take about twice their goal, and their own CPU time is about as long as the wait.
The repeated `status` took 1.4 to 2.0 CPU-s and 13 to 19 MB, against 0.45 and 0.09 above. It ran seconds after the last receipt, so the nodes may still have been merging. That was not traced.

## What stands in the way

- The first read of a large record still checks its signatures on one core: 1.3 CPU-s.
- A repeated `status` spends about a third of its time parsing the kept statements, and most of the rest hashing each view's entries.
- The first `log` of a home reads every record in full, and so does the first after a change of its contacts.
- A `send` to 1,000 recipients still moves 44 MB, most of it wrapped keys.
