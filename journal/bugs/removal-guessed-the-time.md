# Removing a deputy could expire a delivery at once
- Rows: new
- Scripts: none
- Tests: TestThePresentTermsNeverGoByTheSendersOwnClock
- State: mended
- Cost: such a removal waits until the record nodes tell the time

Found by the model that checked the promises, and caused by [overruling a deputy's edits](removal-revives-a-failed-edit.md). The removal restates an expiry as the time that is left. If its one call for the nodes' time failed, it went by the local clock, and a fast clock left one second. It now waits for the nodes' time.

The other callers of that fallback only date a statement or judge a link's lapse, and delete nothing.

[A removal now writes nothing in the sender's name](../removal-writes-nothing.md). The `expire` that it offers still goes by the nodes' clocks alone.
