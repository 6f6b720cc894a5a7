# "Safe" behind one open port, and no end with few
- Rows: A10, C3
- Scripts: default-port-ends-its-drain
- Tests: TestTheLastOfAMonthlyLimit, TestASendUploadsNothingUntilThreePortsAreOpen, TestThreeOpenPortsAmongThirtyVolunteersAreEnough, TestASendDoesNotCountAnOpenPortThatHasJustDied, TestADrainCountsOnlyTheOpenPortsThatStay, TestTheThirdOpenPortEndsNoDrainThoughItHoldsNothing, TestADrainEndsThoughItsRelayIsNotAsItWas, TestAReceiveOfLostDataWaitsForNoRelayThatHasLeftForGood, TestALotGetsAReachableCopyFromBeyondItsWindow, TestAnEmptyRelayPastItsLimitDrains, TestCopiesCountNoFurtherThanOpenPorts, TestASilentOpenPortDoesNotCount, TestSilentPortsAreCalledSideBySide
- State: mended
- Cost: a network with fewer than k open ports takes no send with k copies; where under about a quarter have one, some lots are read only through middle relays; the last k open ports can't finish a drain while a delivery is in custody, and none can while the record nodes have no quorum. That holds for any relay without `--outbound-only`, even if nobody can call it. An empty relay that is drained at rest works for up to 30 s an hour, which may take it past its monthly limit by 1 MiB at each start, or by 1% of a limit that it has passed already

Found by models that tested custody and the documented limits.

With one open port among five volunteers a send said "safe" with three copies, and that relay's death cut all of them off. With three among thirty a send never ended,
since every lot needed a reachable holder and those three had their share.

Both came from asking the wrong thing: whether a lot has one reachable holder. An outbound-only relay replaces its middle relays, so what a delivery needs to outlast k-1 losses is k open ports
in the network. Admission and the handoff now ask for that, and verdicts and drains count no more copies than there are open ports. A reachable holder is still wanted for speed, but only where the shares allow one for every lot.

Capping the count that repair uses would have had keepers order copies without end, so it keeps the plain one. A larger share for the few reachable volunteers would have helped colluders.

The first fix counted the roster's open ports, and a model that tested it showed that one which had just died still counted. A send now leaves out those that it has found down, and a verdict those that it has not heard.
A drain still ended on the roster's word, and now calls open ports until k have answered. A send never called one that had no room, and now does so before its certificate if its holders have too few. One that is resumed after its certificate still takes the roster's word, for up to a minute.

A model that tested drains found two more. An open port that held nothing drained at once, and took deliveries below k. It now asks the record nodes for the most copies that a delivery in custody has, and waits while fewer other ports answer.
If they were down, it first went by the deliveries that it kept.

And a lot stayed short for good if its window had no open port, since only a copy that counts could be its reachable one. Any copy will now do for that, and keepers order one anywhere. Drawing the windows by ports would have let a relay choose its lots by closing its own.

A tester then had two open ports drain with three record nodes down. The roster could not show that, each answered the other, and both ended. So did a restarted drain in a short outage, since it kept no deliveries any more. That fallback is gone: an open port's drain waits for the record nodes. That at first held up a withdrawn relay for good, since they refuse it, which the next tester found. Taking any refusal for a withdrawal then ended the drain of a port that was only out of reach for a moment; a third tester found that and wrote the fix.
A fourth showed that this missed a relay with the default address, which falls back to middle relays. The roster no longer excuses any port: only `--outbound-only` and a withdrawal do.

An empty relay that was drained while it rested had a rule of its own, which asked nobody. So a needed port left, and the record nodes counted the relay as away for good, which held up the receive of a lost delivery. That rule is gone: such a relay comes back for a moment, and drains like any other.

A send called silent ports one after another, 4 s each, while its receipts aged. It now calls 16 at a time.

The fix for resting relays caused a bug, which a model that tried it found. An empty relay past its monthly limit came back for its drain with a link that let no byte through, so the drain waited, and blamed the ports.
The visits now share one small allowance for each start of the process. One for each visit would let a drain that waits pass the limit without bound. Once it is spent, the relay says that it rests.
