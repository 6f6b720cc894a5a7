# A record of ten years

The goal: on a million finished deliveries, `inbox`, `status` and a receipt take at most twice their time on an empty record, and a new node
catches up in ten minutes, within 1 GB. The final figures and their method are [at the end](#the-figures-in-full).
All are single runs on a shared 32-core machine, so CPU seconds say more than times.

## What grew

`BenchmarkTenYears` with 50,000 deliveries. I expected the queries to be the trouble, but they already read only the user's own rows.

| | Before (load 118 to 198) | After (load 60 to 125) |
|---|---|---|
| Store, for each delivery | 31 to 34 KB | 11.7 KB |
| Start; resident memory after it | 19.8 s; 1,750 MB | 0.5 s; 34 MB |
| `record restore`: time, CPU, peak resident | 89 s, 203 s, 1,059 MB | 23 s, 47 s, 250 MB |
| CPU of each peer meanwhile | 6.3 s | 8.6 s |
| `dev replace`; the longest `status` in it | 109 s; 0.5 s | 23 s; 0.4 s |

Twenty times the first column is 30 minutes, and a start that reads 34 GB. `dev replace` would also have given up after three
minutes; it now waits while the new store grows.

## Catching up without 38 signatures for each delivery

| Option | Outcome |
|---|---|
| Verify everything, on all cores | It was there: 4.1 ms of CPU a delivery. A million in ten minutes needs seven whole cores. |
| Batch verification | Not built. It gains about half, and accepts signatures that the single check refuses, so nodes and readers could disagree. |
| Believe the index where f+1 peers agree | Unsafe. A set's digest covers no signature or vote, so one liar could fill a new node with entries that every reader refuses. |
| Believe a hash of the exact bytes that f+1 nodes hold | Chosen: 0.9 ms, with the changes below. An honest node has verified those bytes. Whatever differs is verified as before. |

Fingerprints cost a round trip for each reply, so a reply now has up to 4 MiB, and attachments come with it. The peers' merges no longer
take turns under one lock, in shuffled order. Each takes the next keys that no other has, so the keys reach the store nearly in order and its pages can be filled.
What remains is flat. In one process with its peers, of 10.7 CPU s: parsing 2.1, compressing 1.2, the collector 1.1, the one committing goroutine 1.0, inflating and decoding at the peers 0.9.

The fingerprints match only while nodes hold the same votes. A client writes one quorum to all, so I expect that to be the rule, but the benchmark's
stores are copies and can't show it. Deliveries that were released before fingerprints existed have none, and are verified.

A benchmark with deliveries that had no stamps took 97 s for 30,000: the new node stamped each, so it differed from every peer and fetched
each again. Real records have their stamps, and that part of the old benchmark is gone.

On the full million, `record restore` took 506 s. The copy for `dev replace` took the same 891 CPU s but 926 s, over the ten minutes. Other work had raised the load
to 580, and the store then grew by 5 MB a second, against 28 at a load near 100. It was not run again.

## The store

A small delivery's 18 entries repeat a few keys and one id, and each had a row with a key of 64 bytes in a half-empty page. At the release they become one compressed
row. Later statements get rows beside it, or each late receipt would repack a record of a thousand recipients. Files of finished deliveries outside bbolt would be
smaller still, but need their own crash recovery; I did not build them.

A start read every row to find damage early. It now does so up to 256 MiB, and beyond that a read or write that meets damage stops the node with the same advice. The test for
that found that bbolt keeps its lock when a rollback panics too, so that closing the store hung.

A node that serves a copy touches a quarter of its file, and those mapped pages count as resident: 3.0 GB, of which 0.27 GB was heap. The system can drop them at any time.

## A user with 20,000 deliveries

- A search by id looked up each delivery's root, and a list three rows of versions, all at random places. A party's row now has both, from the release on.
- Each list was 64 bytes a delivery from each node, 6.4 MB, also for every poll of `watch`. The home now sends sums of 64 parts. Asking only for live
  deliveries would be less still, but a recipient may sign after the release.
- The first listing of a new home went on calling the nodes after its 11 s were up (18.5 s in all), and kept every reply. It now stops, and frees each batch.

That user's `inbox` misses the factor of two: 0.96 s against 38 ms, with news. It prints 20,000 lines. Decoding the home's 15 MB of statuses takes 0.29 s,
and encoding them after news 0.17 s; the remaining half second is the lists, the table and writing the file. With gob the first two took 0.10 s each, which is not worth a second
encoding of a status. Only showing less by default would close the gap, and scripts rely on the whole list.

A new home must verify all 20,000 once, about 4 ms each. Without `--timeout` that takes several runs, each of which keeps what it has read. Leaving out the nodes' own
signatures where a quorum shows the same bytes would save less than half, by my estimate, and was not built.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

`go test ./internal/role/recordnode -run - -bench TenYears -timeout 0 -deliveries 1000000` starts two networks of real processes on loopback, and gives one a
million finished deliveries among 2,000 users. Each has one recipient and no progress reports. It needs 24 GB in a temporary folder with reflinks.
This is one run, with 8 of 32 shared cores for each process. Commands are medians of 11, at a load of 120 to 190.

| User's own deliveries | `status` | `receive` of a small file, with its receipt | `inbox`, with news |
|---|---|---|---|
| 20; on the empty record | 52; 43 ms | 126; 111 ms | 74; 55 ms |
| 20,000; on the empty record | 32; 34 ms | 79; 65 ms | 955; 38 ms |

| A record node | Time | CPU | Peak resident memory |
|---|---|---|---|
| starts on its store of 11.6 GB | 2.8 s | up to 2.4 s | 35 MB |
| idles, receiving 1.3 KB a second | | 0.25% of a core | 36 MB |
| catches up after `record restore`, at a load of 44 to 130 | 506 s | 894 s | 765 MB, of which 166 MB is heap |
| serves a quarter of that | | 177 s | 3.0 GB, of which 270 MB is heap and the rest the mapped store |
| copies it for `dev replace`, at a load of 70 to 580 | 926 s | 891 s | 744 MB, of which 114 MB is heap |

The copy comes before the pause: the longest `status` during that whole change took 5.2 s.

The first `inbox` of a new home verifies every record, about 4 ms of CPU each. With thousands it needs `--timeout`, or several runs.
