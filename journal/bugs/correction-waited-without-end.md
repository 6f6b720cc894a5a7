# A correction waited for its lender without end
- Rows: D2 of the list at 9f0f77b
- Scripts: correction-never-gives-up-its-loan, correction-lags-while-relays-keep-failing (open)
- Tests: TestRerunsShareTheWaitForBorrowedLots
- State: partly: reruns now end, but a correction still takes longer than it should while relays keep failing
- Cost: a synced write for each count that finds a borrowed lot short

Found by a model that repeated a send with `--timeout 10m`. Each run began the wait of 18 minutes anew. The journal now keeps the time waited, and the number of failed loans. It keeps a duration and not a date, or a laptop that slept through the wait would upload everything for one missing copy.

The independent check had also seen corrections take 72 to 150 s with a fault on one of nine relays every 3.5 s. The send wanted one count in which its own lots and the borrowed ones were all whole. Now a count of the borrowed lots holds for ten seconds, as a receipt does, and the send counts again sooner after it has ordered copies.

That helped less than we expected. In fake time, with such faults of 8 s each, eight corrections took 34 to 68 s, against 40 to 80 s before. In three that we traced, each count took about 7 s while a relay was silent, and the fifth found all copies. One count must still find all borrowed lots whole. We did not let each lot keep its own proof, since the send would then say "safe" just after it has seen a holder fail.

We then wrote the open script, in which a correction took 53 s and a whole send 6 s, and tried three more changes. The machine was overloaded during the real runs.

| Change | Eight seeds in fake time | The script |
|---|---|---|
| None | 7 to 25 s | 53 s |
| End a count as soon as all copies show | 6 to 25 s | not run |
| Order a spare copy of a lot that falls short after the first orders | 7 to 24 s | 11 to 46 s in three runs |
| Order a spare copy of every short lot | 7 to 10 s | 14 to 49 s in six runs |

We kept none. The last helps, but still failed two of the six runs. It also doubles the copies that one absent relay costs, and those beyond a tenth of a delivery are charged to the sender's quota.
