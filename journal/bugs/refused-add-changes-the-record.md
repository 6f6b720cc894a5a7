# A refused `add` changed the record
- Rows: new
- Scripts: refused-add-shows-as-revoked, refused-add-undelivers-for-good, late-revoke-delivers-a-cancelled-delivery
- Tests: TestAnEditThatTheReleaseOvertakesChangesNothing, TestASplitVoteIsToldFromARefusalAndFromAnOutage, TestANodeThatHasMissedTheEndStoresNoLateEdit, TestACancelIsNoReleaseAsDeliveredWhileANamingIsOpen
- State: mended
- Cost: one optional field in a write, which older nodes ignore. After the handoff, each node reads from a quorum before it stores an `add` or a `revoke`, so those take one more round trip among the nodes, and wait while the nodes can't reach each other

Found by a model that stalled an `add` between its votes and its write, while a `cancel` or the expiry released the delivery. The `add` exited 1 with "can't be changed". After the cancel, its person showed as revoked, which barred the send that the hint advised. After the expiry, a delivery that had been `delivered` was `expired` for good. The Go test found a third form: the late revocation of the only signer turned `delivered` into `cancelled`.

A node stored a late promise and then answered "late". That kept the sender from being told yes, but readers saw the promise.

An author's write now asks the node to store nothing if it has voted to release, or knows of the release. Write-backs and merges store everything as before, so sets still converge. And a write that fails as late now says that the change may yet take effect, since the sender can't know whether some node stored it first. For the same reason such an `add` no longer signs a revocation to take itself back.

The first plan was to leave late namings out when a record is read, as is done for terms. It failed on paper three times. A vote's `Seen` covers open proposals, and the cancellation's number too, so it does not show these namings as late. A line that is left out could take a receipt with it. And old proofs would have read differently. With the present fix no rule for reading changes. In the release model, a write that is turned away is a move that the node does not make, and all of those orders were explored already.

A tester found three gaps in that fix.

- It turned away only promises. A late revocation of the last person who had not signed is none, and turned `cancelled` into `delivered`. The rule for a write is now the rule for a vote.
- One node that had missed the end stored the edit, and merges spread it. A node now asks a quorum first. Refusing such entries in merges would have been cheaper, but the sets would never have converged.
- An `add` and a `cancel` at the same moment gave a release "as delivered", which shows everyone unsigned as revoked. A node now gives that reason only if it holds with the open namings too. Enough voters of every release have voted for any such naming, so the person shows as waiting in a cancelled delivery, as if the `add` had come first.

An edit that a node stored before the end was not overtaken, and takes effect. The command says that it may.

That question to the quorum broke the setup of TestAnInterruptedEditUndoesNoLaterOne, which we had not run. It cut the sender's line once the near node had stored an edit, and by then the far nodes had got it too. Cutting the line after a fixed time failed too. It now stops the command after its votes, and gives the write to one node itself. Its checks are unchanged.
