# Ten years that fit, and a list that never ended

## Ten years in 20 GB

Ten years are 8.8 million joins and a million deliveries. Made through the nodes' calls they take 150 GB for five stores, and at the measured 9 minutes for a tenth of a year, 15 hours.

| Option | Outcome |
|---|---|
| Write one store directly, and share it by reflinks | Not built. One store is still 30 GB, and needs a file system that has them |
| True sizes, filled with zeros, on a compressing file system | Not built. Each node's scrub would still pull 30 GB through the page cache |
| A tenth of a year, and trust the trend | What we had. A store of 300 MB hides whatever reads one part in a thousand of it |
| Every row's key, and no value | Chosen: 4.0 GB a store, written and copied in about a minute |

The search judges age by the pages that a node touches, and a command that follows the age walks through keys. So a tenth of a year is signed, the other 9.9 are rows with keys of the true
length in all 13 buckets that grow, and only the index has values, since merges compare those. The 40 changes of epoch are real, and come after. A command that decodes an old row fails outright, which is stricter than the truth.
The trees are about one level shallower than with values. Nothing here restores a node or lists all members: `BenchmarkTenYears` does the first.

Three things got in the way:

- The first scrub read the store page by page, at 0.4 s for each 256th of 351 MB. A plain read beforehand would cache it in large blocks, which the kernel counts as touched whole. `fadvise` does not.
- The daily scrub reads 15 MB every 337 s. A verbose node logs each part, and a story that overlaps one is played again.
- Three edits touched 1.4 to 1.7 MB where others touched 0.5, against a limit of 1.9. I did not trace it, but it fits merges: each range of the index that differs is listed whole, which after ten years is 2,400 rows.
  That is a true cost of age, by my estimate 100 kB a second for each node at the peak load. I first widened the margin for it, then took that back: stories now wait for the last one's merges. The most was then still 1.4 MB, so that is not the whole cause.

## `sent` with 1,024 deliveries at 2 Mbit/s

It listed them all, but judged only 809. Before any change it was 893 for `sent` and 526 for `inbox`, on a busy machine. The verdicts share one deadline of 9 s, from which the time for bytes is left out. Over 150 s, the moments that
nothing excused add up to that. So a deadline now begins anew after each 64 items, and both judge all 1,024, in 302 s for 76 MB. A record with 64 recipients counts as so many items: without that,
`status --node` for 1,000 gave up at a load of 200, on the time that its two reads cost together.

I also meant to remove the rule that nothing is excused once a try has failed. It looked like a patch over the real fault, that a large reply excused a stall before it.

| Rule for the time that bytes took | Outcome |
|---|---|
| Only gaps of a packet's length | Rejected on paper. TCP on a long, lossy path delivers a burst for each round trip, and a large read would then give up |
| Only since the link's last lull of a second | Kept. It mends that fault |
| That alone | Wrong. In 1 of 23 fault runs an `inbox` of seven deliveries took 15.8 s. Its retries through an outage brought bytes all the time, to seven nodes |
| Also nothing after a failed try, until the deadline begins anew | Kept, as it was |

`custody` used to go on for as long as a holder answered every 3 s. Counting holders as items bounded it, and in another of those 23 runs it then exited with 75 where it had answered after 13 s.
It now reports on those who have answered when its time is up, and always gives them 3 s.

## Other findings

| Finding | Cause, and mend |
|---|---|
| `receive --overwrite` of a second version with two million files took 375 CPU s, against 25 for a quarter | Two listings fill the client's soft limit of 440 MB, and the collector ran 1,500 times. The limit now follows what is in use, with room for half of what is scanned: 65 collections and 110 CPU s, in 670 MB |
| A proof was written back whole to each node that lacked any of it | Read in the code. While recipients sign, that is five times 7.6 MB for 1,000. The client now names what the node has shown |
| A holder that was too busy to be followed was never asked again | It is now, at the next sweep, as a restricted one was |

`Batch.Read` still checks the epoch by itself. Its views were fetched ahead and are signed for one epoch, so any form of it has to ask whether they still hold.

## The runs

The whole search passed twice with ten years, on a machine at a load of 50 to 260: in 25 minutes just after commit 11ba8b9, and in 31 minutes at about 4203fdc, with the stories of second versions.
The narrowest margin is `status` for 1,000 recipients. It moves 4.3 or 8.3 MB, probably by whether one node's share is late, and the slow link may have twice the fast one's bytes.
