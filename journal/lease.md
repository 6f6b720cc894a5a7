# A download's lease, which nothing ends early

[Each download now has its own lease](lease-for-each-download.md). The one below remains as the common lease.

## The problem

A download puts off the deletion of the data until 30 minutes after its last progress. Up to commit b613c1b, a receive that ended cut that time short, so that `--keep 0` deleted the data at the last receipt.
But the record has one state for each key, and one key can run several downloads. So a receive had to guess whether it was the last, and each wrong guess deleted the data under a running download.

Models that tested it found these wrong guesses, and each got a rule:

| The other download | The rule |
|---|---|
| [ran in the same home](bugs/overtime-rested-on-passing-state.md) | a shared lock, and a statement that handed the hold over |
| waited in a queue, or [in a long one](bugs/long-queue-loses-overtime.md) | a lock for each of the first 16, and one more for the rest |
| ran in another home | a mark of the home, hidden in the last bytes of a hash |
| ran in a copy of the home | the mark also rested on the host's name, the boot and an inode |
| was known only to [record nodes that had been replaced](bugs/new-nodes-forget-two-homes.md) | a note that starting nodes copied from their peers |

## The options

| Option | Verdict |
|---|---|
| Keep guessing | Two running copies of one virtual machine would still share a mark. Every miss loses data |
| Give each download an id, and have it sign its own end | It is exact, but it needs a new statement that released programs can't read, and a bound on how many a recipient may put on record |
| **Let only time end the hold** | Chosen. It deletes all five rules, and needs no new format |

Progress by any recipient who is not revoked holds the data for 30 minutes, and for 72 hours at most past the time when it was due to go. A receipt, a failure or a later revocation does not shorten that. The sender's `cancel` never waited for downloads, and still does not.

## What it costs

With `--keep 0`, or after an expiry, the data and its part of the sender's quota stay up to 30 minutes longer. The default keep of a day hides that.
At first a receive that ended within half a second signed no progress, so a tiny package still went at once. [Later fixes](bugs/deleted-under-a-lease.md) give every download its lease at once, and hold the data for 45 minutes.

Tests that waited for the release after a receipt passed only while their receive was that quick. We found them with a build in which every receive signs progress, and moved those with true timers into fake time.

## What had to stay, or be added

- A receive that is queued, or is still reading the file list, signs nothing for five seconds, and only the lock had protected it. If the keep is shorter than the lease, a queued one now signs progress at once, and a running one after half a second. We had overlooked the running one, and the new test lost its download.
- Until that progress is on record, a second receive with the same key can still sign and have the data deleted. That key then has the files. Signing at once in every receive would narrow the gap. We did not, because every small delivery with `--keep 0` would then wait 30 minutes, and the fault runs would see no release race with an edit.
- A node still counts progress that loses to a higher sequence number, since two commands with one key number theirs independently.
- Stored ballots may have the note about several homes, which the decoder skips. Stored progress may have a mark, in a hash that nothing checks. The statement by which a released program ends its hold now counts as progress.
- A later version that borrows lots needs no rule of its own. The lease holds that version, and the loan holds the earlier one.
