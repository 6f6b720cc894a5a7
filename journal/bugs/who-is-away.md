# A receive waited for ever for a lost delivery, or gave up on a sound one
- Rows: C1, B2, A11
- Scripts: none
- Tests: TestAReceiveOfLostDataWaitsForNoRelayThatHasLeftForGood, TestAReceiveOfLostDataWaitsThreeDaysForARelayThatMayReturn, TestAReceiveKeepsTheDataWhileTheLastHolderRests, TestAWaitForAnUnheardRelayEndsWithTheOvertime, TestOneNodeNeitherInventsNorHidesAnAbsence, TestWhoIsAway, TestAReceiveWaitsForHoldersThatRest, TestAReceiveWaitsForHoldersThatOldStoresNeverKnew
- State: mended
- Cost: programs of da7122e can't read the new list of absent relays, so their receive waits where it would have exited 4; a receive that waits holds the expiry off for up to three days

Found by fault runs, and by models that tested custody, the documented limits and the operator's steps.

A receive may say "lost" only if no relay that is away can have the part. Record nodes knew that badly:

- A withdrawn relay was away for good, so one withdrawal made every later loss an endless wait.
- A relay that was draining when it left was never away, though it may only rest, or have stopped half-way.
- A node that had lost its list said "someone may be away" of all earlier deliveries, and two nodes on old disks could say that nobody was.
- A relay that left just before the handoff's date was not counted, and one that forged its answer was taken for silent.
- The verdict depended on which empty holders the run had heard of, so a rerun could fail at once where the first run waited.

Nodes now name the absent relays, learn them from each other at a start, and leave out those that are withdrawn or have said that their drain is done. A recipient takes a quorum's answers.
A lot may have moved unless k holders are seen to keep a bad copy. Much of this is taken from earlier work that failed CI for other reasons.

On a large network some relay has always left. So the wait says what `status` says, and ends after three days with exit 75, which claims no loss.

Meanwhile the delivery could expire, as when its last holder rested. A waiting receive now renews its progress. It keeps the date of its last advance, so the sender still sees a stall.
Letting the last holder serve on was the other way, and would have broken a volunteer's hours.
