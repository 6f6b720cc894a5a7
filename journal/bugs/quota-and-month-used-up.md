# A cheat stored several times its quota, and one recipient used up a relay's month
- Rows: B11
- Scripts: one-recipient-spends-a-relays-month, honest-upload-is-refused-as-overdrawn
- Tests: TestOneRecipientCannotSpendARelaysMonth, TestEveryUserGetsEachDeliveryTwiceAndATenthOfTheMonthMore, TestACrowdDoesNotMakeARelayForgetARepeater, TestCopiesFarBeyondAQuotaHoldUpNoUploadThatIsAdmitted, TestEveryPlacementOutlastsARestart. The limit: TestCopiesBeyondAQuotaGoWhenRoomIsShort, TestAnInviteIsHeldToItsQuotaOverManyOffers
- State: the month is mended, and the rest is a stated limit. A changed program can still store several times its quota on relays that have room
- Cost: a user who has fetched a delivery many times is refused by a relay with a monthly limit, even by its last holder. One more file on such a relay

Listed by a model that read the journal. [Charging for copies](../cheating-senders.md) and [the earlier attempt](a-few-use-it-up.md) have the background.

**A relay's month.** Eight downloads by one recipient left nothing for the next, because a relay counted only its total.
A relay with a monthly limit now counts what each key fetches. Twice what it holds of a delivery is free, and a key's further downloads of all deliveries may take a tenth of the limit. The counts outlast a restart, and lapse after 31 days.

Two earlier attempts gave up because any cap "would refuse an honest recipient who tries again". That was a wrong guess about the sizes. Each TB of limit gets only 9 GB of lots, so the cap comes after 13 downloads at the least, and other holders may have none.
We also thought of refusing repeats only once half of the month is spent. But a relay of a full network always has spent that much, so it would refuse every third download.
A flood, or a sender who makes many keys, can still use up a month. The limit counts received bytes, which no rule can refuse.

**The quota.** Copies beyond an offer were charged, but the charge held up only new offers. A cheat had all its offers admitted first, and then filled each up to every relay's own bound.
We built a refusal, and later took it out. The record nodes told the relays when an invite took over twice its quota, and the relays then took no lots from it.
This rule was once rejected because an honest package that just fits its quota would stall after a tenth of its holders were replaced.
Our first margin, of half the quota, was a wrong guess: it allowed only for an upload's spares. A model that tested it resumed a send while all three of its holders were away. They returned, and relays refused the sender's other upload.
A margin of a whole second set of holders only made that rarer. It still broke the promise that extra copies delay only new offers, and it let a cheat keep twice its quota, and all that it uploaded in the 20 minutes until the relays knew.

No margin can be right. An honest sender that is cut off from its holders signs just what a cheat signs, and needs its next copies however many others exist. We weighed narrower rules:

| Rule | Why not |
|---|---|
| Refuse only the delivery that has the excess | It is the honest sender's unfinished upload whose holders were replaced |
| Refuse only lots that have their copies | The sender may not reach those holders, or they may have gone again since the count |
| Refuse only after the handoff | A cheat places its copies first, and an honest rerun could not put back a lost lot |
| Have relays with room delete an overdrawn sender's surplus | It refuses nobody, and is the rule to try next. But a relay promises to delete surplus only when it is over 85% full. It would also take copies from running uploads, unless it spared those, and then a cheat would never hand off |

So the charge holds up only new offers again, and the relays' own shares bound a cheat.
We feared that a cheat could also keep full relays from dropping its copies, by putting every holder over its share. That was a wrong guess where all are full, since the share then grows: ten full relays that each held every lot went back to three copies. We did not try a network that is only partly full.

**A restart ended the charge.** A cheat that names one lot in each placement is charged only for the placements that relays can show. A relay kept all but one of them in memory. They are now on its disk. Earlier releases delete that file, and lose nothing else.

**The limit.** A quota limits what the network promises to keep. A Go test has replaced the script: a cheat floods six relays, their room shrinks, and only the promised copies stay, with an honest delivery still `safe`.
