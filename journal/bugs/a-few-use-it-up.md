# A few members could use up what all share
- Rows: K9, X13
- Scripts: none
- Tests: TestLargeRequestsThatNeverArriveKeepNoOthersOut, TestAFullRecordTakesOnlyReceiptsAfterTheRelease, TestLateReceiptsAddNothingToAnInvitesCharge, TestASendThatIsCancelledBeforeItsHandoffKeepsRoomOnlyForThoseWhoBegan, TestALyingUsherKeepsNoSeatEmpty, TestARaceSpoilsNoSeatThatAnUsherLiesAbout
- State: mended here, but for a relay's month and the quota, which [a later page](quota-and-month-used-up.md) takes up
- Cost: a large request can be cut off for a smaller one while a record node's 128 MiB are taken. The last of a race for a shared invite waits a moment longer. Each recipient of a handed-off delivery who never signs costs its sender's invite 3.5 KiB of its 1 GiB

Listed by a model that read the journal. Each mended part was first repeated on real nodes in its test.

**A record node's memory for large requests.** Four members who declared 32 MiB each and never sent it kept all others out. A request that has waited 2 s now ends one of whoever holds most.
Keys that have not joined have one share together, since one sender can name a thousand.
That let one such key keep the others out, and the test had been changed to use only members. Its first case is back, and within that share too whoever holds most gives way.

**The record.** Room was set aside for recipients only while a delivery was live, so a sender's own keys could add 7 MB to each ended one. Beyond the invite's limit such a record now takes no more progress or failures.
A receipt must still count, and took 1.9 kB with its `collected` and its stamps. That room now stays set aside at the release. Deliveries that ended before the upgrade have none, and their receipts are free.
A model that read this fix saw that cancelled sends to 1,000 recipients would then fill an invite for good. On real nodes, one to 100 that was cancelled before its handoff cost 484 kB, though its wrapped keys are deleted and nobody else can begin.
Such a delivery now keeps room only for those who have collected the key, and costs 129 kB there. Beyond the limit it takes no other `collected` or receipt.
One that was handed off still keeps room for all, since any of them may sign and must not be refused. So about 200 small packages to 1,000 recipients who never sign use up an invite, whose owner then needs a new one.

**Seats.** A lying node said "taken" of the fifth of a shared invite's seats for which it is asked first. Whoever finds no other seat now waits a moment, and tries those that a quorum shows as free.
At first they then asked all nodes at once, and split the vote: 7 of 60 seats were spoiled where four raced for two. They now ask the next node first.

## Left open at the time

**A relay's month.** Fifteen downloads of one package had a capped relay rest, and TestOneRecipientCanSpendARelaysMonthButNoMore shows it. Its limit holds, and it hands its lots on first. No fix was built. A ration for each key would pass the script and close nothing: the limit counts bytes received, which anyone can send and no relay can refuse. It would also give a last holder a reason to turn a recipient away.
A cap on each key's downloads would refuse an honest recipient who tries again, and a sender can name more keys. Bytes that a stranger sends to the port have cost the volunteer before any rule sees them.

**More space than was admitted.** A relay sees only its own share, and an honest upload puts that much on each relay that it picks. The test pins the factor. The excess is now [charged to the sender's quota](../cheating-senders.md). Trimming takes such copies back when their room is wanted.

## Beyond the promise

Twenty senders who really upload can fill a network, and no rule tells them from twenty studios; each has its quota. Thousands of connections are a flood, against which nothing is promised.
Three middle relays of different volunteers that collude are as many as a lot has copies, and the relay replaces them. Only those who hold one invite's secret can race for it.
