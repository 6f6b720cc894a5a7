# A cheat stored several times its quota, and one recipient used up a relay's month
- Rows: B11
- Scripts: one-recipient-spends-a-relays-month, honest-upload-is-refused-as-overdrawn
- Tests: TestOneRecipientCannotSpendARelaysMonth, TestEveryUserGetsEachDeliveryTwiceAndATenthOfTheMonthMore, TestACrowdDoesNotMakeARelayForgetARepeater, TestASenderFarBeyondItsQuotaCannotFillAnOfferThatWasAdmittedBefore, TestAnInviteIsOverdrawnOnlyFarBeyondItsQuota, TestEveryPlacementOutlastsARestart. What is left: TestAnInviteIsHeldToItsQuotaOverManyOffers
- State: partly: the month is mended. A cheat is stopped at twice its quota, plus what it uploads in the 20 minutes that this takes
- Cost: a user who has fetched a delivery many times is refused by a relay with a monthly limit, even by its last holder. One more file on such a relay, and one optional field on the wire

Listed by a model that read the journal. [Charging for copies](../cheating-senders.md) and [the earlier attempt](a-few-use-it-up.md) have the background.

**A relay's month.** Eight downloads by one recipient left nothing for the next, because a relay counted only its total.
A relay with a monthly limit now counts what each key fetches. Twice what it holds of a delivery is free, and a key's further downloads of all deliveries may take a tenth of the limit. The counts outlast a restart, and lapse after 31 days.

Two earlier attempts gave up because any cap "would refuse an honest recipient who tries again". That was a wrong guess about the sizes. Each TB of limit gets only 9 GB of lots, so the cap comes after 13 downloads at the least, and other holders may have none.
We also thought of refusing repeats only once half of the month is spent. But a relay of a full network always has spent that much, so it would refuse every third download.
A flood, or a sender who makes many keys, can still use up a month. The limit counts received bytes, which no rule can refuse.

**The quota.** Copies beyond an offer were charged, but the charge held up only new offers. A cheat had all its offers admitted first, and then filled each up to every relay's own bound.
The record nodes now tell the relays when an invite takes over twice its quota, and the relays then take no lots from it. That goes with the answer about who may read, which relays already ask for, and needs f+1 nodes.
This rule was once rejected because an honest package that just fits its quota would stall after a tenth of its holders were replaced.
Our first margin, of half the quota, was a wrong guess: it allowed only for an upload's spares. A model that tested it resumed a send while all three of its holders were away. They returned, and relays refused the sender's other upload.
The margin now covers a whole second set of holders. An honest sender with a full quota is still refused if that happens twice over, until one of those deliveries ends. Nodes can't tell such copies from a cheat's.

Nodes count every 10 minutes, and relays ask as often. At 1 Gbit/s that lets 150 GB through, which is little beside the default quota, but a small quota can still be passed several times over.
We did not have relays delete the extra copies. A copy is surplus only beside holders that are within their shares, and a cheat can place its copies so that none is.

**A restart ended the charge.** A cheat that names one lot in each placement is charged only for the placements that relays can show. A relay kept all but one of them in memory. They are now on its disk. Earlier releases delete that file, and lose nothing else.
