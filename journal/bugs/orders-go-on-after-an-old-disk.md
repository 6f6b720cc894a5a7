# Keepers ordered needless repairs after a relay had lost the same lots twice
- Rows: new
- Scripts: repair-orders-go-on-after-an-old-disk
- Tests: TestALotThatWasHealedTwiceIsOrderedOnlyWhileItIsGone
- State: mended
- Cost: none

Found by a model that tested the recovery of nodes. Relays came back from old copies of their folders, one of them twice. Every lot soon had three copies again, but keepers went on ordering repairs, and once `backlog` stayed above zero.

A holder that gives up a lot for the second time forfeits it for an hour, so that it can't put repair off by dropping lots and claiming them again. The relay that gets the order knows nothing of that, counts three copies, and drops the order.
So such an order only ever worked while the holder lacked the lot. What the forfeit really gains is that the keepers' turns don't start again.

A lot that is whole with its forfeited but proved copies now gets no order, and is no backlog. Its turns run on, so it is ordered the moment that the holder gives it up again. The script had 50 orders in 12 s, and now has none.

We weighed naming the holder in the order, and did not build it: any relay could then have every lot copied once more.
