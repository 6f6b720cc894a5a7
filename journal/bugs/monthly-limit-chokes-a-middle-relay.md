# A middle relay with a small monthly limit passes almost nothing on
- Rows: new
- Scripts: monthly-limit-chokes-a-middle-relay
- Tests: TestAMiddleRelayPassesOnWhatItsMonthCanSpare
- State: mended
- Cost: downloads through it can spend two days' share of its month at once, and it then takes no lots for up to two days

Found by a model that tested the relays' limits. Two of three relays with an open port went down, and the third had a limit of 10 GB, of which 1% was used. It passed on 192 kB in two minutes, and the receive stalled and called the delivery lost. Commit 9f0f77b has it too.

A middle relay passes on at most half of its declared uplink. Under a monthly limit, that uplink is the limit divided by a month, which left 1.9 kB/s here.

A higher rate alone would let one recipient spend a middle relay's month, since [the ration](quota-and-month-used-up.md) does not cover what a relay passes on.

**Fix.** I first planned a budget of bytes, which would have had to survive restarts. But the relay already judges each second how much it can spare for new lots, from its stored ledger, and that is nothing while the last two days have used more than their share. The rate now follows that figure: half of the true uplink while there is traffic to spare, and the old rate otherwise. It never moves the spare bytes in under a minute, or a fast line could spend a small month between two judgements.

In the test, a relay with 2 GB passed on no download before. It now passes on several, and then slows with under a tenth of its month used. A delivery that is larger than the limit allows still waits for another open port, since the limit is firm.
