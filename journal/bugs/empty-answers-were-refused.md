# A relay with over 42 deliveries learned of no revocation
- Rows: new
- Scripts: none
- Tests: TestAFullBatchOfEmptyAnswersIsDecoded, TestRelaysWithSixtyDeliveriesLearnWhoMayRead
- State: mended
- Cost: a list in a peer's message may take 4 KiB more than eight times its bytes, where it was 1 KiB. A relay of an earlier release has the bug until it is upgraded

A model that tested another fix found it, with no fault. Relays held 60 deliveries, and a recipient who was revoked early in his download got the whole file. One who was added again stayed refused by every holder. Commit da7122e has the same code.

**Cause.** A decoded list may take only eight times its encoded size, and a little more, so that a peer can't fill the memory with nulls. But "nobody is barred" is one byte on the wire and 32 in memory, and a relay asks about 128 deliveries at once.
Every honest answer about more than 42 was refused as malformed. That was logged only for debugging, and the failed batch was asked again with each later question added to it. Tests and fault runs have too few live deliveries on one relay, or end before its first sweep.

**Fix.** The allowance holds a full batch. Smaller batches would have taken four times the calls, and a plain slice has no bound on memory.

**Elsewhere.** The empty value of each of 37 kinds of element was measured against its size in memory. Four more are over eight times: a keeper's results, of which 128 fit; byte strings, which are empty only among the 8 proofs of a roll call; and soundings and draws, which are never listed empty.
