# Under `--limit 32kbit` a receive took itself for stalled
- Rows: none (a lead)
- Scripts: none
- Tests: TestAVeryLowLimitIsNotTakenForAStall, TestAReceiveAtThirtyTwoKilobitsEnds
- State: mended
- Cost: under a limit below 26 kB/s, holders that only trickle are noticed later: after 65 s at 32 kbit/s

**Seen** by a model that tested the documented limits. It exited 75 and said that no holder gave a piece.

Progress was 16 KiB in 10 s. Calls to the record took half of the 4 kB/s, and the flows complete their records of TLS in bursts, so it missed that. It then searched for holders, which took the other half.
That time now grows to what the limit needs for 16 records.
