# A send could not replace damaged lots
- Rows: new
- Scripts: none
- Tests: TestARepeatedSendMakesGoodWhatTheRelaysHaveLost
- State: mended
- Cost: until a replacement is signed for, a relay holds both files, beyond the delivery's share

A model that tested the verdicts left this as a lead. With every lot's header zeroed on three relays, a repeated send had the files, and exited 75 with "the relay has its share of this delivery's 3 copies".

The headers were not the cause. A damaged lot counts toward its delivery's share of the relay, and its replacement was charged again. So any relay at its share refused. A replacement now needs only the space.
