# The spare key's folder gave new volunteers the names of old ones
- Rows: new
- Scripts: spare-key-gives-volunteers-names-twice
- Tests: TestTheSpareKeyGivesNoVolunteersNameTwice
- State: partly: a restored or copied folder can still repeat the names of an invite that it has no note of, if that is unused or the folder is offline (restored-folder-gives-volunteers-names-twice). By reading, a new invite key with an earlier key's name can still repeat that key's names
- Cost: one read of the record for each group's invite. A spare's folder, a restored one, or one made before b613c1b can't sign such an invite offline

Found by a model that lost the root key, let the spare take over, and invited the same club again. The roster had `club#1` to `club#3` twice, so `send --volunteers` put data on three strangers' relays.

A group was numbered by the folder's own notes, and a spare's folder has none. The invite now first notes the group's members from the record. Offline, only a folder that `network init` made may go by its notes.

The first test only ran `relay init`, and failed with the fix. An invite is spent when its relay first runs, and an unspent one dies with its key.
