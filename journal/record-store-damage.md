# Damage and age in a record node's store

## Damage

A flipped bit left a node failing every merge while it counted as up. bbolt checks only its two head pages, and stored rows were trusted.

| Option | Cost | Finds |
|---|---|---|
| Verify signatures at each read | about 60 µs for each, so seconds for a large record | no notes, claims or indexes |
| A checksum in each value | a new format for every bucket, and a rewrite of the store | no lost row |
| A checksum row for each row | twice the pages in a commit | all, at the read |
| **One checksum for each bucket and first byte** | about 5,000 rows in all; a delivery's lie on one page | all, but only at a start or a scrub |

The checksum is the XOR of the rows' hashes. A write takes out the hash of the row as it finds it, so damage stays visible after an overwrite, and the mismatch never changes. That also lets a pass read a snapshot without the commit lock.
Reads add the checks that are nearly free: a record's digest against the index, and an attachment's hash.

A damaged node exits. It could move its store aside and catch up, but it would lose its own votes, and a mistake in the check would wipe all nodes at once.

A store's head has the number of the commit that wrote it. If that was not the last commit, another program has written, such as the last release or a backup tool. The node then rebuilds the checksums in the background, and verifies every signature once, so that it blesses no earlier damage.
Damage to rows that prove nothing, from before that, stays unseen.

The test flips a bit in a key and a value of every bucket. It failed once on a checksum of zero, whose key could change unnoticed. Such rows are now deleted.

## Age

A change of epoch read every claim and every draw to find the few that were open. After 876,000 joins that took longer than its 10 s, and nodes that had closed could not go back.
Open ones now have an index. With that many past members a send works 2 s after the change, where none did for 200 s (one run, on a busy machine). A node does not close before it has built the index.

A test with 327,680 open claims then spent 183 of 232 CPU-seconds in `memmove`. bbolt splits no page before the commit, so keys that go into one bucket out of order take quadratic time. The inherited claims are now sorted first, and so are a record's new entries.
