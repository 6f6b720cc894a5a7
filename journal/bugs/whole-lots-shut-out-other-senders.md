# One sender's whole lots shut other senders out of a relay with a slow disk
- Rows: new
- Scripts: none
- Tests: TestManySendersWholeLotsLeaveSlotsForANewcomer, TestOneSendersWholeLotsLeaveSlotsForAnother, TestOneSendersTinyDeliveriesLeaveRoomForOthers. Expected to fail: TestWholeLotsOfThirtyThreeInvitesShutOutANewcomer
- State: partly: 33 invites can still do it
- Cost: one invite may fill 3,136 lots at once on a relay, where it could fill 3,584

Found by a model that ran the long tests on an overloaded machine. `TestOneSendersTinyDeliveriesLeaveRoomForOthers` failed once with "the relay is busy". It passed on a rerun, and the failure was first put down to the load.

**Cause.** One invite could take all 3,584 slots that senders have for unsigned lots, because the relay would evict one when another sender came. But a whole lot that waits to be synced is never evicted. When syncs lagged behind uploads, every slot held such a lot, and the other sender was refused.

**How it was shown.** The log of the failure was lost, and three plain runs passed. A copy of the test whose disk stopped after 700 syncs stored 700 + 3,584 deliveries, and the second sender then got the same words. With the fix, that sender's lot is accepted. So this is a cause of that failure, though nothing proves that it was the cause in that run.

**A first fix fell short.** It kept the last 64th of the slots and rows from any single invite, so a second invite took that, and a third was refused.

**Fix.** Slots and rows now follow [the rule of the relay's other tables](../relay-shares.md), with a smaller reserve: the last eighth goes only to invites that have at most 14 lots and 448 rows. I first kept a quarter, which left a lone sender too few, and broke `TestASquatterKeepsOutNeitherRepairNorOtherSenders`. Eviction still evens out the rest. It takes 33 invites to fill a relay that syncs nothing, as it does for those tables. The test with 21 senders failed at the third without this, for slots and for rows. No run with real processes was made.

**Not chosen.** Lending a newcomer one of repair's slots would break the rule that all queued repairs fit.
