# A restarted relay served a revoked recipient
- Rows: A20
- Scripts: none
- Tests: TestRelaysRefuseARevokedRecipientAfterARestart, TestRelaysRefuseRevokedAndWithdrawnRecipients, TestLessThanAQuorumOnlyBarsMoreKeys, TestLessThanAQuorumIsAskedAboutEveryBatchOfReaders, TestABusyRelayLearnsOfARevocationFromThreeRecordNodes, TestRelaysThatWereOffLearnOfARevocationWithoutAQuorum
- State: mended
- Cost: A relay keeps one more small file, `readers.cbor`.

**Found by** a model that tested access.

**How it showed.** Two record nodes were down, and the relays restarted. A recipient whom they had been refusing got the whole file.

**Cause.** What the record nodes last said was only in memory.

**Fix.** The relay saves it when it changes, and reads it before it serves. The file is beside the store, whose disk may be mounted later. One that can't be read draws a warning, and the relay then serves on tickets until the nodes answer: refusing everyone would let a bad sector stop a delivery.

**A lead from reading** showed on real processes too. A relay that reached only three of five nodes never learnt of a revocation, though all three knew of it. It now adds the keys that more than f answers bar to those that it knows.
Lifting a bar still takes a quorum. So does a sender's withdrawal, whose list also lets keys in without a ticket.
A model that tried this fix showed that it stopped at the first batch without a quorum, and so covered only 128 deliveries. It now goes on while more than f nodes answer.
