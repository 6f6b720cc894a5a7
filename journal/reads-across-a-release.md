# A read that runs across the release

## The problem, and how we knew

Fault seed 63001: a recipient's `status --node` took 4.5 s, and said `expired` of a package that everyone had signed for. The next read said `delivered`.
The first reading of the code blamed slices: too few views said "delivered", so `Record.state` fell through to `Expired`.

That was too narrow. A read is a union of views that are taken at different moments. Three honest nodes answer before the last receipt. The receipt comes, and the nodes vote to release.
A liar answers last, shows the votes, and hides the receipt. Every statement in that union is real, and no node ever held that set.
A test with mock nodes showed the sender's own read going wrong too, and worse: "expired, and its recipient revoked", since a recipient who is pending at a release counts as named too late.

## Options

| Option | Cost | Why not |
|---|---|---|
| Take q-f votes with the reason "delivered" as proof of it | none | It mends the state, and still shows the recipient as revoked. Votes of mixed reasons prove nothing. |
| Ignore a release that too few views hold | none | A later read with other nodes could then show less than an earlier one. |
| Ask again unless every view holds the release | a round trip for each read of an ended delivery, while any one node is stale or lies | An `inbox` of thousands would pay it for each. |
| **Ask again unless n-q+f+1 views hold it, or it was known before the read** | a round trip, once, in the moments after a release | chosen |

With that many views after the release, one is an honest voter's, which holds whatever made it vote. A second read begins after the votes, so its quorum meets such a voter in any case.
`status --node` checks the same on the answer that one node collected, and asks that node once more.

**Left open:** a party and a lying node who work together can time a proof in this way. It is a genuine snapshot of statements, and any other party's proof shows the receipt.

## A wrong step

The first version repeated the read while `Doubts` held. A liar who never marks its view as checked would have kept that going for ever. The doubt is now asked about once.
The first test passed without the mend: the mock nodes gave shares of their views, so the reader came back for the rest and saw the receipt.

## The split edit

"Is not changed, and won't be unless you try again" was shown to be false when a liar voted yes and then refused. The first plan was to count any failed write as unsettled.
That is needed, but not enough. A record node may gather votes for a sender, so a liar who has seen the statement can collect the three honest votes, add its own, and write the edit whenever it likes.
The sender can't tell that node from an honest one that has voted to release. So no split edit is known to be without effect, and the message that said so is gone.

## "Safe" after a pause

A copy of the script for paused sends said "safe" with one copy in 3 of 192 tries. The copy's guard, which should stop a try once the send has decided, tested a file that now stays after the handoff. So it never stopped one.
Those tries paused the program after its verdict, while it synced its journal, its memo and its roster. That window is real, and on a stalled disk it is long.
`Send` now looks at the verdict's age last of all, and counts the copies again if it is over 10 s. It does so once: a disk that takes 10 s for every sync must not keep a send from ending.
