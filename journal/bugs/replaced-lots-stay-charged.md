# A repeated send stopped after replacing some damaged lots
- Rows: none (found in this round)
- Scripts: none
- Tests: TestARepeatedSendMakesGoodWhatTheRelaysHaveLost, TestARelayThatHasSignedForItsLotsIsNoLongerChargedForThem
- State: mended
- Cost: while a send is short of relays, one that has just filled up may be asked once a second until the roster shows that

**Found** by a model that tried the replacing of damaged lots, on relays that were 70% full. The send waited for ever, and said that they were full.

**Cause.** The placer charges each pick to its relay until the roster shows another free space. A replacement frees what it takes, so that never changed.

**Fix.** While some lot finds no holder, the charge on a relay that has signed for all its lots is dropped.
