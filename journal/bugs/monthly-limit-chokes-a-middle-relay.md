# A middle relay with a small monthly limit passes almost nothing on
- Rows: new
- Scripts: monthly-limit-chokes-a-middle-relay
- Tests: none
- State: open
- Cost: none

Found by a model that tested the relays' limits. Two of three relays with an open port went down, and the third had a limit of 10 GB, of which 1% was used. It passed on 192 kB in two minutes, and the receive stalled and called the delivery lost. Commit 9f0f77b has it too.

A middle relay passes on at most half of its declared uplink. Under a monthly limit, that uplink is the limit divided by a month, which left 1.9 kB/s here.

It was found too late for a fix to be tried. A higher rate alone would let one recipient spend a middle relay's month, since [the ration](quota-and-month-used-up.md) does not cover what a relay passes on. A budget of bytes that may be spent at full speed is the thing to try.
