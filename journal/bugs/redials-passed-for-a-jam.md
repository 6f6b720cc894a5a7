# Among relays that never sign, a send took its own patience for a jam
- Rows: K1
- Scripts: none
- Tests: TestAnswersOnNewConnectionsMakeNoJam
- State: mended
- Cost: none

**Seen** first in [variants of the order of puts](rows-out-of-order.md). With the order as it is, `send-half-unsigned` did not end within its three minutes on 3 of 400 seeds.

**Cause.** A holder that is stuck gets a new connection, and answers its reservation again. That counted as the end of a wait as old as its debt, which it still owed.
So the usual wait grew to 20 to 40 s with no queue anywhere, and each spare got a minute.

**Fix.** A wait ends only with the thing that was owed. The three seeds now end within about a minute.

**Wrong guess.** Leaving out the waits for rows that the sender had fed still left one seed unfinished, and two at over two minutes.
