# A correction waited for its lender without end
- Rows: D2 of the list at 9f0f77b
- Scripts: correction-never-gives-up-its-loan, correction-lags-while-relays-keep-failing
- Tests: TestRerunsShareTheWaitForBorrowedLots, TestACopyCanComeFromAHolderThatIsSilentNow, TestBorrowingKeepsUpWithRelaysThatFreezeInTurn
- State: mended
- Cost: a synced write for each count that finds a borrowed lot short. A relay that copies such a lot also dials its silent holders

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

## Where the time went

We had blamed the length of a count. A trace of four real runs, which took 52 to 95 s, showed that most counts took 2 s, and that a send needed six to twelve or more of them.

- Each count forgot the one before. The copies for two silent holders took a moment, but the next count asked everyone again, and found two others silent. So the send ended only once most lots had spare copies.
- The send waited for every order's answer. One of the relays had usually frozen since the count, which cost 5 s, and made sure that the next count met other faults.
- A copy that had arrived still counted as on its way, and so did one on a silent relay. A lot that then lacked another got no order until that copy was overdue, and this time doubled with each order.

An upload has none of these faults, so the borrowed lots now follow its rule. Each holder's latest answer stands for up to ten seconds, and only the relays that owe a copy are asked again. One that is then silent stops counting at once, which meets the objection above. Orders go out in the background.
After the handoff, the send tends the lender alone in the same way. It counts both deliveries together only if its own receipts have lapsed by then, as they do on a slow line.

| | The Go test, in fake time | The script, on a busy machine |
|---|---|---|
| Before | 22 to 56 s in 12 runs | 52 to 95 s in 4 runs, all wrong |
| After | 10.6 to 10.7 s in 20 runs | 9 to 22 s in 16 runs, all right |

The whole sends beside those 16 took 2 to 10 s. A correction still waits for silent holders three times: before it reads, in its own roll call, and in the lender's count.

## The copy that waited for one source

TestBorrowingKeepsUpWithRelaysThatFreezeInTurn still missed its 21 s in 4 of 60 runs, and for a while only logged that.

We first blamed the count, which never asked a silent holder again. Asking them in the background made it worse: over 70 starting times, 21 corrections took 21 s or more, where 3 had. But its traces showed one lot stuck while its holders were back.
An order named only the holders that had just answered. Where two were silent and the third then froze, the copy waited for that third one. The send then outlasted its own receipts, and began its roll call again.

An order now names the silent holders too, and we dropped the other change. The assertion is back as it was. In 70 runs of the test each correction took 8 s, and over the 70 starting times 6 to 18 s. TestACopyCanComeFromAHolderThatIsSilentNow fails without the fix.
