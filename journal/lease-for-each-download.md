# Each download has its own lease

## The problem

[One lease for the whole delivery](lease.md), which only time ended, lost no data. But `--keep 0` then kept the data for 45 minutes after the last receipt, where 9f0f77b had deleted it at once. Those who give `--keep 0` want it gone. A lease is for a download that runs or was cut short.

## The options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A receipt ends its key's lease | It was the rule up to b613c1b, and deleted data under other downloads with that key |
| A new kind of statement | Released programs refuse a record that has one, and so would every sender who has not upgraded |
| A slot in the record for each download | Released readers keep one report for each key and step, so their digests would differ from the nodes'. It also grows the permanent record |
| An unsigned field in the call that writes | A node that learns a report from a peer would never learn of its end |
| **The download's id and end in the report, and the leases in each node's notes** | Chosen |

A report had 32 bytes that nothing read, a hash of the verified lots. They now hold a tag, a flag and a random id. The last report is still true progress. An earlier node takes it for a renewal, and so holds the data longer, never shorter. A report from an earlier recipient names no download, and renews a common lease that only time ends.

## Why it is safe

A report is stored by a quorum, so any quorum that could release the data has an honest node that knows the lease. The rest are the ways in which a node can lose that knowledge.

| Case | Rule |
|---|---|
| Two downloads with one key take each other's place in the record | A node notes every report that it is sent, kept or not |
| An empty or old disk, or a new epoch: the peers show only the finished download's report | Progress that a node learns while it catches up renews the common lease. The data may then stay 45 minutes longer |
| A finish overtakes a late report | A finished lease is remembered, and never begins again |
| Another recipient signs the same id | A lease is named by the key and the id together |
| A recipient begins thousands of downloads | A node keeps 8 leases for each named key, and 256 at most, which is about 7 KB. Finished ones go first, and then the oldest joins the common lease. All go at the release |
| A receive has waited in a queue | The same process ends the queue's lease with the download's |
| A part completes the folder, and the whole is checked next | The part's lease runs on until the receipt |

`TestNoQuorumReleasesUnderADownloadThatHasNotFinished` plays the first three, the crowd and earlier recipients at random, beside a liar.

## What it costs

- The last report goes in the same write as the receipt, so a whole download waits no longer. A part and a second fetch always wait one round trip for it.
- A download that was killed and then resumed holds the data for 45 minutes after the kill. Keeping the id beside the partial data would end that, but a copy of the folder would share the id, and could end the lease of its twin.

## What a tester tried

A model that had not written the code ran these on real processes with `--keep 0`, and found no data deleted early:

- a slow and a quick download with one key, each also by f6dab36; a slow part beside a whole download; a slow teammate; a link; a queue of three in `watch`;
- a paused download whose twin had signed, while all five record nodes lost their databases in turn, and were then replaced one by one;
- f6dab36's `status`, `log`, `proof` and `verify` on records with the new mark.

A receive that is refused at once, as for a mistyped `--only`, has taken its lease by then. It counts as cut short, so the data stays for 45 minutes even if the next try succeeds.
