# A withdrawal went by the folder's notes
- Rows: A22, B17, C9
- Scripts: none
- Tests: TestAWithdrawalEndsAllThatItNames, TestAWithdrawalEndsNothingThatItDoesNotName, TestEachWithdrawnPlaceCountsAsProgress, TestAnIssuerLearnsOfJustTheInvitesThatItNames, TestLimitsAndAge with `-full -years 0.1`, TestEveryCopyOfTheOperatorsFolderKnowsEveryMember, TestAnInviteKeyDoesOnlyWhatItStillMay, TestWhatAChangeOfKeysLeavesValid, TestAnOperatorCanActOnWhatTheCommandsSay, TestAnInviteKeyThatIsAllowedAgainCanWithdrawItsEarlierMembers
- State: mended
- Cost: in a folder that was restored, moved or made by an earlier release, `withdraw` and `invites` read all members; `withdraw` and `invites` make a quorum call for each 256 invites or seats, and read all members above 8,192, or `invites` above 1,024; offline, `invites` waits up to 11 s and `invite` 3 s; in the original folder both make one more quorum call; a record node keeps one or two more rows for each member, which it adds once after the upgrade; record nodes upgrade first

**Found** by models that tested the operator's tools. `withdraw` exited 0 and ended nobody, too few, or another invite's member, and `invites` was false after a restore and empty for the spare.

**Cause.** The folder's notes and its copy of the epochs were taken for the truth. Only `restore` asked the record, and the answer had one seat for each member, not the invite's range, and nothing of invites that were withdrawn unused.

**Fix.** Both commands first read the record's roll, which takes them to the newest epoch, and mend the notes by it. I had them read all of it, until `TestLimitsAndAge` showed that their cost then followed the network's age. They then read their invites' 256ths of it, which the search at its full size showed to follow the age as well: 4 MB and 158 MB of a store after 87,600 joins. They now ask for their invites by serial, unless the folder is not known to have every note, or lacks the one that is named. Of two copies of one folder that both sign, each lists the other's invites only after `restore`. The roll now has each invite's range and expiry, the unused withdrawals, and for the root key the invite keys' members.
A seat whose member came by another invite is left alone. An invite key is withdrawn with every serial that it has had. A serial that nobody knows exits 3. Seats that are withdrawn are skipped, and each other counts as progress. `invite` always looks for a newer epoch.

**Wrong guess.** I first left `--unused` as it was: read the free seats, and withdraw each. A tester then showed that it withdrew people who joined meanwhile, and let in one whose failed join had left votes.
A shared invite is now closed by one statement, the withdrawal of its listed serial, after which nodes vote only for members who are on record.

**Left.** A restored invite key can still give a seat twice, and withdrawing one unused invite then ends the other too: the record knows nothing of either.

**Another wrong guess.** For `dev up` I looked a relay up in the part of the roll that its serial's first byte names. The parts go by a hash of it.

**A third.** A folder that had once read the whole roll called itself complete for good, but an invite from after its backup can be spent a month later. A tester showed `withdraw dana` exit 0 while her second key went on. Only the folder that the network was made in, at the same path, now asks by serial. Any other reads the whole roll each time, and so does one from da7122e.
The same tester had a restored invite key sign into a range that it had closed, and a withdrawn one sign at all. `invite` now asks for both.

**The original folder.** The next tester turned it round: a restored copy invites, while the original is still in use. Reading the whole roll there is right, and was the first fix, but fails `TestLimitsAndAge`.
A count of members or a cursor would fail it too, since the test's past is signed outside the folder and would then be read.
Record nodes now index members by two labels. One is the name, which `withdraw` asks for, so it is right whatever the folder has missed. The other is for invites by an invite key or a copy, whose serials end in a mark, and `invites` asks for those.

**A folder put back by hand** at the same path of the same host passed for the original, and its `invites` lacked later members. No mark in the folder can tell: an inode's number and change time outlast `rsync` and a snapshot's rollback.
So every folder now signs as a copy, and `invites` gets all those members by their label. That is what it lists anyway, so its cost follows its output. The label's members come in one reply, so a folder of over 1,024 invites and seats reads the roll in its parts.
`withdraw NAME` asks by name, and needed no change. Unused invites that were signed after the copy are on no record, and can't be listed.

**Void invites** were a tester's lead. After an invite key was removed and allowed again, or the root key replaced, `invites` listed their unused invites as before. They now show as closed.
A key's invites are known by its former serial. A root's note now names its issuer; one from an earlier release, or rebuilt from the record, does not, and stays as it is.

**Invite keys.** Three leads of a tester repeated.
The root key's folder skipped an invite key's members, so once the key was removed nobody could name them. They now get notes like any others.
A key that was removed and allowed again has a new serial, and the nodes checked its withdrawals only against that. A good key now answers for every serial that it has had.
`--add-inviter` of a withdrawn key kept the dead serial and said that the key may invite. It is now refused.

A tester also found that `invites` took a new epoch for being offline, and that the start of a seat's serial, which `network status --relays` prints, named nothing. It now asks again, and the start is looked up in the roll.

A model that tried these fixes showed that a withdrawn key was allowed again once it had been removed, since it then gets a new serial. The check now covers every serial that it has had.
It also showed that `withdraw NAME` said "the oldest comes first" of serials that the record had given in random order, so an operator ended the new key and not the stolen one. The record has no date of signing. The hint now claims no order, and points to USE BY.
