# `heal` gave nearly every lot to a relay that asked
- Rows: A10 of the list at bb3da490
- Scripts: none
- Tests: TestARelaysOwnWordWinsItNoMoreLotsThanTheParity
- State: mended
- Cost: a recipient's rerun may send some begun lots anew, if one relay had more of them than the parity

A model found it. One relay of 16 said that it was fetching every lot, and got 44 of 50.

**Cause.** `heal` preferred a relay that had begun a lot, and never asked the placer.

**Fix.** That word only chooses among the relays whose copy would count, and wins no more lots of a stripe than the parity. The sender's own placement is proof, and has no limit. Beyond the limit such a relay is still the last choice, since on a full network only a damaged copy's place may be free.

**Not taken.** A relay could bound gifts by the sender's share of its disk. A liar would not, and an honest one would refuse just when a lot has no copy.
