# A drain ended, or was forgotten, while the relay was needed
- Rows: A8, B4
- Scripts: drain-ends-on-unread-lots
- Tests: TestADrainWaitsForLotsThatItCannotRead, TestARestartKeepsTheLastOrderAboutADrain, TestTheOnlyReachableHolderDoesNotEndItsDrain
- State: mended
- Cost: a relay that can read no header of a delivery is `unknown` to its askers, and can't finish a drain, until a keeper gives it the grant

Found by models that tested custody and the documented limits.

A draining relay that restarted with unreadable lots said "safe to delete its folder" within a second, with the only copy.
`Shelf.Admitted` gave `ErrAbsent` when no header could be read, and the drain took that for "holds nothing". So did the announcer and the answer to an audit.
It now gives `ErrNoGrant`, and only a shelf with no lot is absent.

The same mistake stood in `toldToDrain`, where any failure of `Stat` meant "no order". The order was also written only once in a process, so one after `--cancel` was lost,
and a failed write was only logged. Each order now writes it if it is not there, and `status` says when that fails.

The drain had its own idea of "enough copies", which left out that a lot needs a reachable holder.
