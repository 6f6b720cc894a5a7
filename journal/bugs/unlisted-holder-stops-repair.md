# A holder off the roster stopped the repair of its lots
- Rows: A3 of the list at bb3da490
- Scripts: unlisted-holder-stops-repair
- Tests: TestOnceFaultsStopEveryLotThatCanBeMadeIsMade
- State: mended
- Cost: such a lot is ordered alone, and not with the others of its stripe

A model found it. A lot's holders could not reach the record nodes, and still answered keepers. Those ordered a copy 201 times in an hour, and each order came back.

**Cause.** Keepers took such holders for sources, and relays did not.

**Fix.** A keeper applies the relays' test, `GoesBack`, to its own order. One that would go back becomes a rebuild that still names the holders, and released relays carry that out.

**Not taken.** The prototype had keepers ignore such holders. Where they have more lots than the parity, that gives up a stripe that can still be copied from them.
