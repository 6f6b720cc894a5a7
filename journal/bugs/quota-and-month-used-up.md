# A cheat stores more than its quota, and one recipient can use up a relay's month
- Rows: B11
- Scripts: one-recipient-spends-a-relays-month
- Tests: TestEveryPlacementOutlastsARestart. What is open: TestAnInviteIsHeldToItsQuotaOverManyOffers, TestOneRecipientCanSpendARelaysMonthButNoMore
- State: open, with one part mended
- Cost: one more small file on a relay, for a delivery whose lots take several placements to name

Listed by a model that read the journal. [Charging for copies](../cheating-senders.md) and [the earlier attempt](a-few-use-it-up.md) have the background.

**Mended.** A cheat that names one lot in each placement is charged only for the placements that relays can show. A relay kept all but one of them in memory, so its restart ended the charge. They are now on its disk. Earlier releases delete that file, and lose nothing else.

**Open: the charge comes afterwards.** Offers that were all admitted first can still be filled beyond the quota. No fix was built. A limit on a sender's unfinished offers would not stop one large offer.

**Open: a relay's month.** The script shows eight downloads by one recipient leaving nothing for the next. No fix was built. A ration for each key that spares the last holder would not help there, and one that does not would refuse an honest recipient who tries again.
