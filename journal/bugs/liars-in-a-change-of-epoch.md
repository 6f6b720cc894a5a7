# Liars in a change of epoch could freeze deliveries, or hide a release
- Rows: K5
- Tests: TestNoChangeOfEpochBreaksAPromise, TestAVoteToReleaseBindsOnlyIfItMayHaveHadAQuorum, TestALiarBringsNoRetiredKeysReleaseIntoALaterEpoch, TestAThiefCannotHandInARetiredReleaseInParts, TestANodeJoinsMoreVotesToReleaseThanLiarsHave, TestNewNodesWaitForAFourthOldOne, TestARetiredNodeErasesItsKeyOnceAQuorumHasTakenOver. The stated limits: TestModelFindsTheLimit (in core/epoch and in core/record), TestALiarAndRetiredKeysStillMoveATime
- State: partly: what is left takes more than f faulty nodes in one epoch, and is a stated limit
- Cost: a signature for each node and release. A change waits 3 s for a dead node if a release is half voted

**Found by** the models that built the release votes and the epochs. The cases need a record node that lies about its votes, so they are shown on real nodes in Go tests and in the model.

**Wrong guess.** This page first argued that each case takes more than f faulty nodes, and that no rule can tell it from one that must end otherwise. Both were false.
A freeze took one liar and two honest nodes that were 3 s late. And the argument held only for the same messages: it assumed that a closer's report of its vote is a bare word.

## Mended

**The freeze.** A leader always asked q nodes whether a release was due before it asked for votes. Those answers are now signed, and make a sounding. A node votes only if it is shown one, keeps it, and hands it over with its vote.
A report binds only with a sounding, or if f+1 nodes make it or have signed it. In the model the liars' word alone now freezes nothing, however few closers answer.

**That fix caused a bug.** With two or three nodes of five upgraded there was no sounding, and so no release. I had noted that as a cost. A tester showed that a repeated send then called an expired delivery safe, and the next upgrade deleted it.
A node now also votes once it holds f+1 others' votes, which prove as much and reach it by a merge. Voting for any leader that brings no sounding was not taken: a liar would be that leader.

**Nor was that whole.** With three new nodes and one old one up, there was neither a sounding nor a second vote. I took that for a cost of time, and wrote a script to show it. The script showed the same deletion after "safe", to a sender who had not upgraded yet.
The old node does vote for its own leader, and then answers with that vote. A vote then counted in a sounding, until the [code for old programs](../old-programs.md) was deleted.

**A liar and an old disk.** Allowing for f+1 nodes that deny their vote would have let one liar freeze every delivery whenever a dead node is replaced. With a sounding it can't, so the rule now allows for that.
The model had 6,667 broken states there and has none, and it still finds them with the old rule planted.
The price: where one node alone has voted, the vote may now bind if the fifth closer is silent. That delivery was due on a quorum. It keeps its data, and takes no more promises.

**Retired keys and a liar.** A node that copied the record took any old release on one peer's word, and then voted for it anew. So after enough replacements the data was deleted. It now needs f+1 nodes of one epoch for a release from before the epoch that it takes over from.

**Retired keys alone** (found on the way). A forged release was refused only whole. Two nodes each took two of its votes, and every read then failed. A retired node's vote is now taken only from a peer, and the commit checks again.

## Left, and why

Let a node be faulty if it lies, has gone back to an old disk, or its key is in a thief's hands. The brief sets no number; the manual's is f in each epoch, and within an epoch five nodes also bear a liar beside an old disk.

**A liar and an old disk, with two of five out of reach.** Say L lies, O forgets, and A, B and C are sound. In one run L, O, A and B store a write or vote for a release, O goes back, and A and B are cut off. In another none of that happened, and A and B are dead.
L, O and C hold the same bytes in both, so the new nodes must act alike. To be safe in the first they must wait for A or B, and then no network would ever recover from two dead nodes, which the manual promises. The run has two faulty nodes where f is 1.
The nodes now do wait, and [the operators can choose the risk](../four-of-five.md) with `--rescue`.

**Seven nodes, two liars and an old disk.** Two quorums of five share three nodes, which may be just those, and each of the other four sees only one side. That is three faulty nodes of seven, and no protocol bears a third.
A rule for old disks alone could: each node would store every vote with a quorum before it gives it. That is a further round for every write, and was not built.

**Two retired keys and a liar move a time.** That is f+1 keys of one epoch. A true stamp that only one new node got from a closer must still spread, or reads that saw it would fail for good. The other nodes get the same bytes from that node as from a liar with the stolen keys.
Only keys that can't sign for the past would tell them apart. A time can only move earlier, and decides no release. A retired node now erases its key, which leaves its backups to steal.

**A quorum of retired keys, a liar and an empty disk.** A node that starts empty can't know whether the last epoch has just ended, so it takes that epoch's release from one peer: the last sound closer may be the only one to have it. It then counts as a second liar.

**Unused invites.** A claim to an invite is still a bare word. With two of five out of reach, a liar can spoil the unused invites whose serials it knows. The operator gives new ones, and no data is at stake. The model counts those states in "two claims".
