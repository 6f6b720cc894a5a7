# The spare key's folder gave new volunteers the names of old ones
- Rows: new
- Scripts: spare-key-gives-volunteers-names-twice, restored-folder-gives-volunteers-names-twice
- Tests: TestTheSpareKeyGivesNoVolunteersNameTwice, TestCopiesOfAFolderGoOnWithEachOthersNumbers, TestNoTwoVolunteersJoinUnderANameThatWasGivenOffline
- State: mended
- Cost: a few reads and a write of the record for each group's invite. A spare's folder, a restored one, or one made before b613c1b can't sign such an invite offline. A group's newcomer makes each node read that group's members, and keep one more row

Found by a model that lost the root key, let the spare take over, and invited the same club again. The roster had `club#1` to `club#3` twice, so `send --volunteers` put data on three strangers' relays.

A group was numbered by the folder's own notes, and a spare's folder has none. The invite now first notes the group's members from the record. Offline, only a folder that `network init` made may go by its notes.

The first test only ran `relay init`, and failed with the fix. An invite is spent when its relay first runs, and an unspent one dies with its key.

A tester then restored a folder while an invite was still unused, and got two `club#1` again. No folder can know what another copy has signed, so both halves of the mend are on the record.

- A folder [marks the numbers that it gives](restored-invite-key-spoils-its-invites.md). Then both invites work.
- The root key may be offline, where it can mark nothing. So the record nodes refuse a second seat with a name that is taken, even by a withdrawn member, since senders' lists may still have it. That also covers a new invite key with an earlier key's name. A tester found that such a key then signed invites that nobody could use, so it now asks first, and refuses (new-invite-key-signs-a-dead-invite, TestANewInviteKeyRepeatsNoNameOfItsNamesake).

Refusing to sign offline in every copied folder was weighed. A folder can't tell a copy from a move to the offline machine, which the manual advises. It warns there.
