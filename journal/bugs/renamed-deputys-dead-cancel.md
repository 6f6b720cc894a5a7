# A deputy's dead cancel returns when she is named again
- Rows: new
- Scripts: renamed-deputys-dead-cancel-returns
- Tests: TestAStoppedCancelStaysDeadWhenSheIsNamedAgain, TestACancelWithOneVoteEndsWithTheRemoval, TestACancelThatTheRemovalMissedIsDeadWhenSheIsNamedAgain, TestSheIsNotNamedAgainWhileHerCancelMayHaveItsVotes, TestTheMarkOfADeadCancelIsStillRead, TestADeputyIsNamedAgainOnAReleasesRecordNodes
- State: mended
- Cost: named again, she can't cancel the deliveries that she managed before

A model that tested the fix in removal-revives-a-failed-edit.md found it, and that fix caused it. Before, `deputy remove` finished the cancel, which was worse.

Her cancel has one vote when her removal is settled. Each node that restarts adopts it, in case it had voted and forgotten. Once she is named again, all nodes show it, so `add` and every later `deputy remove` exit 1.

The tester's idea was to adopt no cancel of a deputy whose removal is settled. That fails if the restarts come after she is named again. Forgetting the votes is unsafe, since she could add new ones to those that she has kept.

So the statement itself dies: no node votes for it again, and none heeds it. A list in the deputation would have been plainest, but older programs can't read a deputation with a new field, nor a cancel with another number. The removal therefore also removes a stand-in, a hash of her id and the delivery's. Every release stores and merges that, and takes it for some stranger who is no deputy.

**A vote that the removal missed.** `deputy add` now makes the same check before it names her again. It can't check afterwards, since a cancel that it then saw might be a new one with a quorum's votes. Before, the nodes hide her cancel, so the read has a new optional field that asks for it.

**What is left.** The node may be down both times. The test plays that case and reports it as known. Three ways out were weighed and not built:
- Refusing `deputy add` while a node is down breaks the promise that one fault costs only time.
- Ending her cancel of every live delivery unseen uses up the member's places, and takes a right from her that she has just been given.
- The node could drop its vote when it returns. But a deputation does not show whether the removal before it was settled, so that vote may be part of a quorum's.

The mark is no longer written. [A deputy who was removed can never cancel a delivery that she managed before](../removal-writes-nothing.md), which every node can tell by itself.
